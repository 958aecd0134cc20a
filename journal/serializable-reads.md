# Reads that outlive their leases

## The problem

A SERIALIZABLE read took shared leases and then paged through the latest rows. If the owner paused, the leases died with it, a transfer got
through, and the next page showed its second half. The commit would have noticed, but a lone statement with one lease request skipped that
check, and returned half a transaction with no error.

## Options

Costs are counted in round trips. None was timed.

| Option | Cost | Leaves |
|---|---|---|
| Always check at the commit | One more for each lone read | The client has had the wrong rows by then, and many end a read with `ROLLBACK` |
| Read each statement at a snapshot | One more for a read of several pages | Two statements can still disagree |
| Check every lease after every statement | One more for each, with messages that grow with the transaction | Nothing |
| Check only on meeting a row newer than the last check | None, unless the transaction reads what was written since it began | Nothing |

We use the second and the fourth. A writer can get past a lease only after it is lost, and so at a time above the last at which the owners
vouched for it. Each page already says when its keys were last written. If that is earlier, no such writer is in it. Transactional memories
extend their snapshots in the same way.

The check needed a new request, `Vouch`, since a commit with nothing to write also frees the leases.

The simulator had only judged transactions that committed. It now also reads every register in three steps and rolls back. With the check
taken out, 3 of 100 seeds show a torn total.

## The same mistake at REPEATABLE READ

A grant brings its row, and the transaction keeps it. A grant that showed a conflict was kept too, so after `ROLLBACK TO SAVEPOINT` the next
try found the row in hand, asked nobody, and overwrote the other writer. Such a row is no longer kept. Without that, 39 of 100 seeds lose an update.

## How much to lease

A query with an aggregate went to the engine, which leases what it scans: the table. Small queries now run as lookups, which lease their
index range. That still leased the whole range for `ORDER BY … LIMIT 1` or `max`, and for every way that a trial gave up.

So a scan first looks, without a lease, at how far its next page reaches. It leases that much, and reads it again. If rows went meanwhile, it
goes on. That is one more round trip for each page. Letting the owner pick the extent would save it, but the owner would have to shrink or
extend a claim that had waited. That was only argued.

## A read of the latest rows was no cut either

One seed in 120,000 showed two reads that each had a write that the other lacked. A read of one tablet takes no snapshot, and waits only for prepares that came before it, so that it cannot starve. While it waited, another
prepare came, and then a plain commit with a later time. The read showed the commit alone. A snapshot whose time fell between the two showed the prepare alone.

Waiting for the newer prepares too could go on for ever. So such a read now takes a time of its own and reads as a snapshot, but only if an undecided write in its keys has a time below something that it would show.
