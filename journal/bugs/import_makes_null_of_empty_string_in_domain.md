# import_makes_null_of_empty_string_in_domain

**Found by** a model that tested imports.

**Showed.** `""` became NULL in a domain over `text`, in `"char"`, and in an enum with an empty label.

**Cause.** Columns were told apart by their types' names, and a domain has its own.

**Fix.** Each type is followed to its base, through domains and arrays.

**Cost.** None.

**Test.** `tests/faults/fixed/import_makes_null_of_empty_string_in_domain.py`. Its kin are in `tests/clients/test_import.py`.
