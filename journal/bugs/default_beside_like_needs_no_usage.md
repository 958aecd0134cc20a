# A default that was written beside a `LIKE` needed no `USAGE`

- **Found by** a model that read the fix which spared `LIKE`'s copies.
- **Showed:** a role could name a closed schema's sequence in a default, if its `LIKE` copied the same text.
- **Cause:** copies are told from written definitions by their text.
- **Fix:** what was written is checked before anything is copied.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_conversions.py`.
