# A backup's directory could be listed

- **Found by** a model that tested the system, which noted it in passing.
- **How it showed.** A backup into an existing directory let others list the tables' names.
- **Cause.** Only a new directory was made private.
- **Fix.** `backup` sets the mode either way.
- **Cost.** It fails on a directory whose mode it may not set; a new one inside that works.
- **Test.** `test_a_directory_that_was_there_becomes_private` in `tests/clients/test_restore.py`.
