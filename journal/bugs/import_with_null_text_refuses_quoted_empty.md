# import_with_null_text_refuses_quoted_empty

**Found by** a model that tested imports.

**Showed.** With `--null NA`, `""` for an integer failed the file.

**Cause.** `FORCE_NULL` matches the text for NULL, and not the empty string.

**Fix.** `import` sends that text for an empty field whose column cannot be empty.

**Cost.** None.

**Test.** `tests/faults/fixed/import_with_null_text_refuses_quoted_empty.py`. Its kin are in `tests/clients/test_import.py`.
