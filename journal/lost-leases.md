# A lost lease must outlive what it was a lease on

## The problem

A connection writes the keys of an attached lease under its token, and the owner refuses a token that has ended. That is all that stands
between a stale holder and an ordinary write, which needs no token. The connection kept its leases by storage id, with no two overlapping.
Two reproductions lifted the fence:

- A copy or a `TRUNCATE` gives the table new storage, where the connection had no lease.
- Acquiring one key of a lost range replaced the whole range.

Reading on from there found more: a bulk load, a rename with another table taking the name, `DROP` and `CREATE`, `lease_use` over a lost
key, and `lease_release` with a key outside the lease, which released nothing and yet detached it.

The simulator missed all this because no client there ever went on after a loss. Each began a fresh session.

## Which table is it now?

None of these was measured. They differ in what they miss.

| Option | Misses |
|---|---|
| Key leases by the table's oid | `DROP` and `CREATE`, and the swap of two tables by renaming, which is how many migrations end |
| Key them by name | A rename |
| Copy the fences into the new storage | The holder's write carries no token there, so nothing would be checked |
| Follow both oid and name in the session | Chosen |

The session remembers each leased table's name, oid, storage and key. When a statement is planned from another catalog than the last,
which costs one pointer comparison to learn, it moves the lost keys to each heir. A name that no table has keeps its keys under a
made-up storage id until one does. If the key's columns differ, nobody knows which row was meant, and the whole table is refused.

This rests on every such change waiting for all leases. A connection's own change would not wait for its own. It used to fail at the
commit with a puzzling message; it now fails at once, which also means that a draft never moves a live lease.

## Who refuses?

The first design kept the pieces of a lost range as leases with the old token, and let owners refuse them. It needed no new check. But a
transaction keeps one hold for each token, and a scan needs its holds sorted and apart, so one token in several pieces and tables broke
both. With a changed key it was worse: 10,000 lost tokens would each cover the table, less 10,000 holes.

So the connection refuses them itself, from a plain list (`txn/src/leases/refused.rs`). The list is empty unless a lease was lost and not released,
so it has no index, and a statement pays one test for it.

## `require_lease`

Owners enforce it, but skip the check for a commit that carries a layout, since a table's copy must pass. So `ALTER TABLE ..; DELETE ..`
in one transaction got through, in either order, as did `TRUNCATE` and `ALTER .. TYPE .. USING 0`. The session now checks each write
against its own catalog, which also reports the error at the statement and not at `COMMIT`. No lease can cover a whole table, so
`TRUNCATE` is simply refused.

## `DISCARD ALL`

It used to leave leases attached, on the argument that a later write must still be fenced. But pools send it between clients, and the
next client then met `55L01` for a lease that it had never taken. It now detaches. `RESET ALL`, which programs send for themselves, does not.
