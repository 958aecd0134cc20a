# A closed tablet kept deadlocks standing elsewhere

- **Found by** a model that read the record of [a long stall](../long-stalls.md).
- **Showed:** a deadlock on two healthy rows stood for 8 s, and the next for 24 s, if one of its transactions also held a row of a tablet that could not open.
- **Cause:** each step of a search asks wherever its suspects have leases, and waits for the last answer. Each silence doubles that node's limit, up to 8 s. A longer cycle has more steps.
- **Fix:** once a search has taken 250 ms, a second runs beside it, which gives each answer only that long. The first still hears far and slow owners.
- **Cost:** up to twice the messages for a search that is slow.
- **Test:** `tests/faults/fixed/closed_tablet_keeps_deadlock_standing.py`.

The search through connections (`txn/src/deadlock/chain.rs`), which serves advisory locks and table locks, had the same fault: such a deadlock stood for 38 s.
Hasty searches now run beside it for as long as it takes.
