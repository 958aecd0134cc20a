# One `400 RequestTimeout` ended a backup

- **Found by** a study of what the code assumes of S3, with a stand-in for the server.
- **Showed:** the backup failed at once, as it did after a reset under the PUT of its manifest.
- **Cause:** the library repeats no 400, and no conditional PUT that may have arrived.
- **Fix:** `resend.rs` takes the place of the retries of the library.
- **Test:** `tests/faults/fixed/one_s3_request_timeout_ends_backup.py`.
