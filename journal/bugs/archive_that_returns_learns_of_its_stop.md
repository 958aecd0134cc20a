# `stop --archive-is-gone` hung with the volume, and the archive never learnt of it

- **Showed:** the stop took effect, but the command did not end while the archive's volume hung. An archive that came back later was restored with its old bound on tokens.
- **Cause:** the command gives the archive 10 s, but resolved its path on the only thread, where no timer could fire. And a runtime that is dropped waits for its blocking calls. The cluster forgot the archive's place at the stop.
- **Fix:** every archive is opened on a blocking thread, and commands end without waiting for those. The command prints the cluster's token. A row of the catalog lists the directories that missed their stop, and the catalog's owner marks each that answers with the right id.
- **Cost:** one read of the catalog every 5 s. Nodes keep no keys to S3, so they cannot mark a bucket.
- **Test:** `tests/faults/fixed/archive_that_returns_learns_of_its_stop.py`.
