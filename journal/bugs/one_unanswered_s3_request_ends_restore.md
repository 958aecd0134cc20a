# One unanswered request ended a restore

- **Found by** a study of what the code assumes of S3, with a stand-in for the server.
- **Showed:** the restore failed after 120 s. One such PUT halted `follow` for 126 s.
- **Cause:** the timeout of a request was as long as the time for all its retries.
- **Fix:** a request is sent again after a second of silence, and each further try gets half as much again.
- **Test:** `tests/faults/fixed/one_unanswered_s3_request_ends_restore.py`.
