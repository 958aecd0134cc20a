# A catalog that is not on the path

## The problem

Definitions must change inside transactions, yet no statement may depend on one central tablet. None of the options below was measured;
they differ in what can go wrong.

## Staleness

- **Read the catalog in each statement.** Always right, but it puts one owner on every path.
- **Lease the catalog to each node for a while.** A change must then wait out the lease of any node that is down.
- **Let the tablets check.** Each request carries the layout version that it was planned with. This is what we do.

Tablets cannot vouch for what has no tablet: views, roles and `pg_catalog`. Statements that read those check the catalog's version first,
which is small beside their planning. Privileges are checked when planning, so a commit also tells every node, and a node with clients
checks each second. Raising the table's version for a `GRANT` would have been exact, but must wait for every lease on the table.
That left a node that missed the news serving by old rights; [rights.md](rights.md) closes the gap.

Two holes were found by reading the code rather than by a test. A node that had never had a client would answer `\dt` from its empty copy.
And a REPEATABLE READ transaction could plan with an index newer than its snapshot, and find it empty; it now keeps the catalog from before
its snapshot, and fails with `40001` if that is out of date.

## One change at a time

Every change leases the catalog's version row. Leasing only the names involved would let unrelated changes run together, but views,
sequences and index names make "involved" hard to get right. The one lease also gives a simple rule for storage that a dead node left
behind: it is made only under that lease, so whatever a committing change finds in the cluster map and not in its catalog is garbage.

The cost is real: a long index build holds up all other changes of definition. [index-builds.md](index-builds.md) tells how that was lifted.

## Sequences and transaction ids

A sequence is a row that is advanced with a one-request write, outside the caller's transaction, so callers share fsyncs. A statement takes
values for a whole batch of rows at once. Caching a block on each node would be faster, but then ids do not rise across connections, which
applications assume; `CACHE n` is there for those that do not.
