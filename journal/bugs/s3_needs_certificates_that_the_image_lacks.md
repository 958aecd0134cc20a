# S3 needed certificates that the image lacked

- **Found by** a model that tested backups and archives.
- **Showed:** "builder error", even for an `http://` endpoint.
- **Cause:** the client loaded the system's roots at once, and the error's source was dropped.
- **Fix:** a plain endpoint loads none, the error names its root cause, and the image installs `ca-certificates`. The image was not built.
- **Cost:** building the image needs Debian's packages.
- **Test:** `tests/faults/fixed/s3_needs_certificates_that_the_image_lacks.py`, and `test_missing_certificates_are_named` in
  `tests/clients/test_archive.py`.
