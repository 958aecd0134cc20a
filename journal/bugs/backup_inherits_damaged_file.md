# A backup inherited a damaged file

- **Found by** a model that read the code and the manual.
- **Showed:** a new backup relied on a damaged file of the right size, and `prune` would delete the sound backups before it.
- **Cause:** both compared only sizes.
- **Fix:** a node reads and checks each file that it would reuse, and copies a damaged one again. `prune` reads the backups that stay before it
  deletes any.
- **Cost:** a backup now reads all that it does not write, at the same pace, and `prune` takes about as long as `verify`.
- **Test:** `test_a_damaged_file_is_neither_inherited..` in `tests/clients/test_archive.py`.
