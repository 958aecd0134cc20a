# A dead `follow`, or a dead cluster, raised no alert

- **Found by** a model that read the code and the manual.
- **Showed:** only `status` told of the lag, until acquires failed after 30 days.
- **Cause:** there was no metric, and every rule needed a node that answers.
- **Fix:** `archive_lag_seconds`, and the rules `LeasegridArchiveLags` and `LeasegridClusterDown`.
- **Cost:** a scrape reads one row of the catalog.
- **Test:** `tests/alerts.yml`, and `test_tokens_pass_all..` in `tests/clients/test_archive.py`.
