# Many named windows outlasted the timeout

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** a `WINDOW` clause of 100,000 names was bound for over 10 s, with a `statement_timeout` of 1 s.
- **Cause:** each name was sought in a list of all earlier ones, in a loop that checked nothing.
- **Fix:** the names are in a map. The loop checks time and memory, since each window may copy an earlier one.
- **Test:** `tests/faults/fixed/many_named_windows_ignore_timeout.py`.
