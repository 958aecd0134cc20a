# A bucket with Object Lock could hold no archive

- **Found by** a study of what the code assumes of S3, with a stand-in for the server.
- **Showed:** the first PUT failed with `400 InvalidRequest`.
- **Cause:** under a default retention Amazon demands a checksum header, and none was sent.
- **Fix:** each PUT names the SHA-256 that its signature has anyway.
- **Test:** `tests/faults/fixed/bucket_with_object_lock_is_refused.py`.
