# `accept-loss` rolls back an acknowledged commit (open)

- **Found by** a model that read the code.
- **Shows:** three lost disks take a commit's gateway and one of its tables. `accept-loss` undoes its write to the other table too.
- **Cause:** no surviving tablet heard the commit's end, so it looks like one that never finished.
- **No fix was tried.**
- **Test:** `tests/faults/open/accept_loss_rolls_back_acknowledged_commit.py`.
