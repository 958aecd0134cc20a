# An archive that missed its stop let tokens fall

- **Found by** a model that read the code and the manual.
- **Showed:** an archive was out of reach at `stop --archive-is-gone`, and its cluster's clock then leapt. A plain restore into a new cluster succeeded, and gave lower tokens.
- **Cause:** that archive has the same bytes as one whose cluster died, so a restore treats both alike. If it succeeds it starts from some token, which a cluster with no bound can pass. So either the restore must ask, or the stopped cluster must keep a bound.
- **Fix:** a restore into another cluster refuses without `--trust-dates` or `--highest-token`, and says which one fits. The archive's own cluster knows of its stop, and already refused.
- **Considered:** keeping the bound after the stop. For good, that ends all leases after 30 days. For a term, after which a restore asks, it rests on right dates, and binds no cluster that is restored from the stopped one.
- **Cost:** a script that restores an archive into a new cluster needs an option that 0.4.0 did not. With `--trust-dates` it still passes the archive's bound whatever the dates say, and all other refusals stand, but for the one about portable backups. Tokens can still fall for an operator who gives it after such a stop.
- **Test:** `tests/faults/fixed/archive_that_missed_its_stop_trusts_dates.py`. The other tests that restore a followed archive elsewhere now give `--trust-dates`, and check what they did before.
