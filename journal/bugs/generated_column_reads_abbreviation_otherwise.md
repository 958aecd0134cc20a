# A generated column read a zone's abbreviation otherwise than its writer

- **Found by** a model that tested the fix in [index_reads_zone_abbreviation_otherwise](index_reads_zone_abbreviation_otherwise.md).
- **Showed:** from Shanghai, a column on `AT TIME ZONE 'CST'` stored a time 14 hours from PostgreSQL 18's.
- **Cause:** generated columns were computed without a session.
- **Fix:** one that may take an abbreviation gets the writer's zone. Upserts, `MERGE` and cascades compute every generated column, so they now keep such a value unless its sources change.
- **Cost:** as in PostgreSQL, two writers may store different values for one row.
- **Test:** `tests/faults/fixed/generated_column_reads_abbreviation_otherwise.py` and `tests/clients/test_differential_conversions.py`. `stored_expression_depends_on_session.py` had expected
  the old value, and now expects PostgreSQL's.
