# A new password ended archiving silently

- **Found by** a model that tested the operator's tools.
- **Showed:** `follow` tried again for ever.
- **Cause:** it took a refused login for a passing fault.
- **Fix:** it exits with an error once no node takes its password.
- **Cost:** none.
- **Test:** `tests/faults/fixed/new_password_ends_archiving.py`.
