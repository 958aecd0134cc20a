# Two seconds of throttling ended `verify` and `prune`

- **Found by** a study of what the code assumes of S3, with a stand-in for the server.
- **Showed:** both gave up "after 10 retries".
- **Cause:** commands kept the few retries that are meant for a mistyped address.
- **Fix:** a server that has answered once is waited for as long as nodes wait.
- **Test:** `tests/faults/fixed/short_s3_outage_ends_verify.py`.
