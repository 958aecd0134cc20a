# import_unescapes_bytes_for_domain

**Found by** a model that tested imports.

**Showed.** Binary values were read as escapes in a domain over `bytea`.

**Cause.** Columns were told apart by their types' names, and a domain has its own.

**Fix.** It goes by the base type. A UUID is known by the file's own mark, so it also loads into text.

**Cost.** None.

**Test.** `tests/faults/fixed/import_unescapes_bytes_for_domain.py`. Its kin are in `tests/clients/test_import.py`.
