# `import` made NULL of a quoted label

- **Found by** a model that tested the operator's tools.
- **Showed:** with `--null NA`, the label `"NA"` was stored as NULL.
- **Cause:** a quoted field counted as NULL wherever the empty string is no value, whatever the text for NULL was.
- **Fix:** it counts so only where that very text is no value.
- **Cost:** none.
- **Test:** `tests/faults/fixed/import_makes_null_of_quoted_enum_label.py`.
