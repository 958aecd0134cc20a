# Migrations beside long leases

## The problem

Every change to a table leased all of it, and so waited for every explicit lease. The main job always holds 10,000, so `ADD COLUMN`, an index and `SET (keep_changes)` never finished.
Beside one lease, writers of other rows were stopped throughout an `ADD COLUMN`, and for 57% of an index's build. The lock also sent five requests to each tablet, and awaited busy ones in turn.

## Three ways

All three were argued, and the third was built.

**Commit in the catalog alone, and let tablets follow.** No writer would wait for a new column. But an index and a constraint must still outwait the writers of the old plan, and a migration's block must be able to
write its new column. So the lock would have stayed beside it.

**Relation locks that each gateway counts.** That is one message a node in bytes too. But a paused gateway must still be fenced at the tablets, the search for deadlocks would need a second kind of edge, and
the count lies on the path of every update.

**A mode that ignores explicit leases.** `DefinitionChange` conflicts with every claim of a transaction. It goes through the same lines, logs, splits and searches as any other, and the main job sends nothing new.

## What that mode needs

A lease no longer keeps the layout still, so a write under one could be saved without its new index entry. Three rules cover that:

- **The commit names the layout that it planned with,** and is refused while another transaction has the definition. This alone makes it safe.
- **A block that writes under a lease takes a `DefinitionShare`,** in the round of its read, so that the change waits for it. The commit does not rely on the share, since such a block used to outlast a takeover and still should.
  It costs one more request for each statement that first locks a leased row. A one-row statement takes its share at the owner, and only beside a change.
- **A share passes a change that is waiting.** A connection cannot renew while it waits, and the change may be waiting for an idle transaction. Behind a granted change, the owner renews the lease of the write.

At first only a write bound a transaction to its layout. A SERIALIZABLE block could then read a leased row's column, have it dropped and added again, read the new value, and commit. Now its reads bind it too.

The change also ignores waiters and places ahead of it, since any of them may be waiting for a long lease.

Whether a statement needs the holders is settled before it leases anything (`sql/src/ddl/reach.rs`). Finding out halfway would have it wait for holders whose writes wait for it. A later statement of a block can still do that,
so such a transaction searches for that cycle twice a second, and is the one to fail. A table's new name waits too: two connections could otherwise hold one name and key.

## Getting a moment without shares

Shares pass, so they can overlap for good. `migrations_beside_busy_holders.py` has ten holders of 1,000 leases each, a third of whose writes are blocks over two tablets, and 24 changes on about 60 tablets.

| Try | Failed writes | Why |
|---|--:|---|
| Ask all tablets at once, and hold new shares back for 50, 100, then 200 ms. The last ousts latecomers | 7 of 26,800 | Nearly always some block was between its two tablets, and the second had already gone to the change |
| First drain all tablets while keeping only places, and let a block that has begun go on. Then ask | 0 of 21,304, and 0 of 14,385 | |

The drain takes the place of the round that reserved places, so it adds none. We had expected blocks over two tablets to be too rare to matter.

On an idle 32-core EPYC, a release build of `53bbf7d1` ran that script three times with `CONTROL=1`, which kills no node. None of 18,541 writes failed, no lease was lost, and each run's slowest write took 0.18, 0.12 and 0.19 s.

## One message an owner

Any request can now travel in a `Together`, and a tablet that does not answer there is followed alone. The grants of `ALTER TABLE` also confirm its layout, which saves a round.
On 1,588 tablets of eight nodes, beside 256 writers, `LOCK TABLE` took 28 to 125 requests and `ADD COLUMN` 85 to 230, with those writers' own. Each used to take two or more for each tablet.

On 1,023 tablets the slowest write beside `ADD COLUMN` took 0.24, 0.20 and 0.16 s, with 128 tablets on each node and a load average near 90 on 32 cores. An owner at 40 TB has 100.
On an idle 32-core EPYC it took 0.01 to 0.08 s, with a median of 0.03. Those are nine new columns on 1,021 to 1,040 tablets, in three runs of `adding_a_column_stops_writers_tablet_by_tablet.py` with a release build of `53bbf7d1`.
**20,000 tablets were not measured.** The gateway still builds a part for each tablet in each of four rounds, and each tablet logs the change, so bytes and memory still grow with tablets.

## Index builds

A build that has missed its turn now asks twice a second whether the same transactions are still open, and stands in no line meanwhile. Beside one open transaction, no write took over 0.35 s in 8 s.

It divides its work by tablets' totals, and lists files only for a tablet that is too large for one task. Its node still collects every segment of the new index, as that of any load does.
