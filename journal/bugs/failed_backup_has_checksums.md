# A failed backup had checksums

- **Found by** a model that tested the operator's tools.
- **How it showed.** A disk that filled at the very end left a short `SHA256SUMS`, which `sha256sum --check` passed.
- **Cause.** The file was written under its final name.
- **Fix.** It is written under another name, synced, and renamed.
- **Cost.** None.
- **Test.** `tests/faults/fixed/failed_backup_has_checksums.py`.
