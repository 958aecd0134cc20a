# A start on a full disk broke spills

- **Found by** a model that tested the system.
- **How it showed.** Once space was back, spilling queries failed with `58030` through every node.
- **Cause.** The directory for spills was made only at the start, and XFS had no room for it.
- **Fix.** Each spill makes it if it is missing.
- **Test.** `tests/faults/long/start_on_full_disk_breaks_spills.py`.
