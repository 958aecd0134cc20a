# Leases for pools

**The problem.** The README taught an attached lease. A pool's next borrower wrote under it, and once it had expired, 200 of 200 reads of that row failed.

| Option | Verdict |
|---|---|
| Detach by default | Lost. It breaks programs that follow 0.5.0's manual, and the main job's update would take another round |
| Forget a lost lease when a transaction ends | Lost. A paused holder's next write would be saved |
| A default for each role, `leasegrid.attach_leases` | Built. A pool usually has a role of its own |
| `WHERE id = 42 AND lease_use(..)` | Not built. It reads better, but a call in `WHERE` runs only if a row reaches it |
| `WITH held AS (SELECT lease_use(..)) UPDATE .. FROM held` | It worked already, but warned. Now only a statement that does nothing else warns |

**The one statement's rounds.** It ran at 3,220 a second against 9,020 without a lease, with 16 clients. It took three rounds: the takeover, which is synced, a lock that reads the row, and the commit. Its join to `held` kept it off the one-row path.

| Option | Rounds | Verdict |
|---|--:|---|
| One request that takes over and writes | 1 | Argued, and lost. After a `40003` the request may still be on its way, and only its gateway's clock ranks it against the client's next `lease_use`. If that clock is ahead, it overwrites the later user's commit |
| The same, only if the lease still has the user that the gateway last saw | 1, or 3 | Argued. Safe, but each node must remember users, and a pool that goes through several nodes would mostly guess wrong |
| **Take over, then let the owner run the write** | 2 | Built. It drops the join, and adds no message. The write leaves only once the takeover is saved, so any later user shuts it out |

With 16 clients on an idle EPYC it now runs at 5,176, 5,074 and 5,067 a second. In the same cluster, a form that keeps its join by `RETURNING held.*` did 3,572, 3,403 and 3,521.
If the owner declines the write, the statement locks the row and commits as the same user. Starting again would take the lease back from a later one.

**The hint** belongs to the code `55L01`, and is added where errors are written to the client. A field in `Error` would have changed a stored format.

**The libraries** keep the time apart from the renewal, which can hang in an exhausted pool. They count a term from when a renewal was sent, and the first from the acquire's answer, since that may have queued for longer than a term.
They have not been timed, and only Python's has met dying nodes.
