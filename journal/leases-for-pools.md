# Leases for pools

**The problem.** The README taught an attached lease. A pool's next borrower wrote under it, and once it had expired, 200 of 200 reads of that row failed.

| Option | Verdict |
|---|---|
| Detach by default | Lost. It breaks programs that follow 0.5.0's manual, and the main job's update would take another round |
| Forget a lost lease when a transaction ends | Lost. A paused holder's next write would be saved |
| A default for each role, `leasegrid.attach_leases` | Built. A pool usually has a role of its own |
| `WHERE id = 42 AND lease_use(..)` | Not built. It reads better, but a call in `WHERE` runs only if a row reaches it |
| `WITH held AS (SELECT lease_use(..)) UPDATE .. FROM held` | It worked already, but warned. Now only a statement that does nothing else warns |

**The hint** belongs to the code `55L01`, and is added where errors are written to the client. A field in `Error` would have changed a stored format.

**The libraries** keep the time apart from the renewal, which can hang in an exhausted pool. They count a term from when a renewal was sent, and the first from the acquire's answer, since that may have queued for longer than a term.
They have not been timed, and only Python's has met dying nodes.
