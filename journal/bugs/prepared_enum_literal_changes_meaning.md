# A prepared statement's label changed its meaning

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** after two `RENAME VALUE`s a prepared `DELETE` took another value's rows.
- **Cause:** it was planned again from its text.
- **Fix:** before that, its labels are respelt as a view's are (`sql/src/resolve/labels.rs`).
- **Cost:** After a change of labels it is bound twice. It keeps its meaning for good, where PostgreSQL reads the text again once something else invalidates it.
- **Test:** `tests/faults/fixed/prepared_enum_literal_changes_meaning.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
