# A dropped role went on hearing notifications

- **Found by** a model that tested rights.
- **Showed:** its idle session got them for as long as it stayed connected.
- **Cause:** only statements checked the login.
- **Fix:** sending notifications does too.
- **Cost:** None.
- **Test:** `tests/clients/test_generated_rights.py`.
