# `status` did not name the full disks that stopped a cold start

- **Found by** a model that tested the known bugs.
- **Showed.** With every disk full, and journals that had to be written anew, it said only that three voters must be up. All five were.
- **Cause.** A voter's journal waits for room without telling anyone, and only a leader asked about disks.
- **Fix.** A waiting journal counts as a full disk, and a node that finds no leader asks the voters and its peers.
- **Cost.** None.
- **Test.** `tests/faults/fixed/cold_start_on_full_disks.py`.
- **What remains.** If their journals must be written anew, there is no leader until three voters have room.
