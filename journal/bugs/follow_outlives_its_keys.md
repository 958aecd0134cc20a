# `follow` went on for ever with keys that had expired

- **Found by** a study of what the code assumes of S3, with a stand-in for the server.
- **Showed:** it said "400 Bad Request" every 3 s, so no service manager gave it new keys.
- **Cause:** every failure of the archive was tried again, and the answer to a HEAD names no reason.
- **Fix:** S3 is asked with GET whether a file is there, and `follow` ends at the codes for bad keys.
- **Test:** `tests/faults/fixed/follow_outlives_its_keys.py`.
