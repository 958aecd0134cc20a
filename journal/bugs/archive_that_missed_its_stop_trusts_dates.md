# An archive that missed its stop lets tokens fall (outside the promises)

- **Found by** a model that read the code and the manual.
- **Shows:** an archive is out of reach at `stop --archive-is-gone`, and its cluster's clock then leaps. A plain restore into a new cluster succeeds, and gives lower tokens.
- **Cause:** that archive has the same bytes as one whose cluster died, so a restore treats both alike. If it succeeds it starts from some token, which a cluster with no bound can pass. So either the restore must ask, or the stopped cluster must keep a bound.
- **Tried, in 8782afc3:** every restore into another cluster refused without `--trust-dates` or `--highest-token`. That broke the command that 0.4.0 gives for recovery from a disaster.
  Every script would have gained `--trust-dates`, with which tokens fall as before, and which also silences the refusal about portable backups. So it was undone.
- **Considered:** keeping the bound after the stop. For good, that ends all leases after 30 days. For a term, after which a restore asks, it rests on right dates, and binds no cluster that is restored from the stopped one.
- **Narrowed** by [archive_that_returns_learns_of_its_stop](archive_that_returns_learns_of_its_stop.md). What is left is an archive that its cluster never sees again.
- **Test:** `tests/faults/open/archive_that_missed_its_stop_trusts_dates.py`.
