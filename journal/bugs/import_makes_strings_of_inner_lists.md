# import_makes_strings_of_inner_lists

**Found by** a model that tested imports.

**Showed.** A list of lists loaded into `text[]` as strings such as `{a,b}`.

**Cause.** Items were converted for the array's type.

**Fix.** They are converted for its items' type, which refuses a list.

**Cost.** None.

**Test.** `tests/faults/fixed/import_makes_strings_of_inner_lists.py`. Its kin are in `tests/clients/test_import.py`.
