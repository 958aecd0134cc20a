# A feed's cursor file passed lines that nobody had read

- **Found by** a model that read the code and the manual.
- **Showed:** a reader that died with a page in its pipe never saw that page.
- **Cause:** the cursor was saved once `write` returned.
- **Fix:** the command first waits until the pipe or socket is empty, or syncs the file that it prints to.
- **Cost:** it no longer runs ahead of its reader. What a program has read and then loses in its own crash only that program can guard, by saving the
  cursor with its work.
- **Test:** `test_the_cursor_file_does_not_pass..` in `tests/clients/test_feed.py`.
