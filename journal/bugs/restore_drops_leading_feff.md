# A restore dropped a leading U+FEFF

- **Found by** a model that tested the operator's tools.
- **How it showed.** A key that began with U+FEFF came back without it, if its row was the first of a batch.
- **Cause.** COPY's reader skips a byte-order mark, and its writer guarded against that only in CSV.
- **Fix.** The text format puts a backslash before it, which PostgreSQL reads the same way. That also mends `COPY TO`
  followed by `COPY FROM`.
- **Cost.** None.
- **Test.** `test_hard_values_come_back` in `tests/clients/test_restore.py`.
