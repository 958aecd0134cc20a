# One full disk slowed every change to the catalog

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** With 1,000 views each change took 400 ms, and the full node and the catalog's owner stayed busy afterwards.
- **Cause.** Each change started a task that read the whole catalog every second, until it could write the spare copy. Later changes waited behind them.
- **Fix.** One task keeps the copy. After a failed write it rests for 10 s, and no change waits for it meanwhile.
- **Cost.** That node's copy is up to 10 s late once it has room. With no fault, eight nodes still read all definitions for each change:
  at 1,000 views one took 55 ms, against 17 ms without spare copies.
- **Test.** `tests/faults/long/full_disk_slows_each_ddl.py`.
