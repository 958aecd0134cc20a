# interrupted_import_hides_loaded_files

**Found by** a model that tested imports.

**Showed.** After Ctrl-C, some files were loaded but never named, so a repeat doubled their rows.

**Cause.** The signal ended the process while commits were on their way.

**Fix.** On `SIGINT` or `SIGTERM` it sends no more commits, and waits 5 s for those that it has sent. One that has not ended by then is named with its transaction's id.

**Cost.** None.

**Test.** `tests/faults/fixed/interrupted_import_hides_loaded_files.py`.
