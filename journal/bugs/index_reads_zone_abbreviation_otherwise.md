# An index read a zone's abbreviation otherwise than its session

- **Found by** a model that tested indexes.
- **Showed:** in Shanghai, creating an index on `at AT TIME ZONE 'CST'` changed a count.
- **Cause:** entries and generated columns are computed without a session, so by the usual meaning.
- **Fix:** a session whose zone gives any usual abbreviation another meaning reads no index that may depend on one, and cannot define one or such a column. Proofs of
  predicates no longer compute such a constant without the session.
- **Cost:** those sessions scan.
- **Test:** `tests/faults/fixed/index_reads_zone_abbreviation_otherwise.py` and `stored_expression_depends_on_session.py`.
