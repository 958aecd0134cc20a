# Many loads broke the archive's chain

- **Found by** a model that tested archives.
- **Showed:** 270 loads of one table, while `follow` was away for a minute, lost every moment until the next backup.
- **Cause:** a tablet kept only its newest 256 pieces of changes, whatever their age.
- **Fix:** that limit spares what is younger than the archive's `--keep-minutes`.
- **Cost:** such a tablet's checkpoints list more pieces.
- **Test:** `tests/faults/fixed/many_loads_break_archives_chain.py`.
