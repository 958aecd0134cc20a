# A new column failed a load that began beside it

- **Found by** a model that tested [columns without a lock](../columns-without-a-lock.md). No release had it.
- **How it showed.** A `COPY` that began while `ADD COLUMN` waited, and ran for 10 s past its commit, failed with `40001` at its end.
- **Cause.** The change looked for loads only before its wait of up to 5 s.
- **Fix.** It looks again just before its commit, and leases the table if there is one. A `COPY` that is not yet a load by then can still fail so.
- **Cost.** One request for each such change.
- **Test.** `tests/faults/fixed/new_column_fails_load_begun_beside_it.py`.
