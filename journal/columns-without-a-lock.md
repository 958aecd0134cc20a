# New columns without a lock

## The problem

On 50 machines with 5,300 tablets, `ADD COLUMN` took 1.5 to 7.6 s, and the table's writers waited meanwhile. The goal was 200 ms.
Under [its lease](migrations-beside-leases.md) it drains every tablet, leases them, tells every node, and has every tablet log a prepare and a decision. Each round waits for the slowest owner, and one busy tablet starts the first two again.
A renewal of 100 keys is one such round, and had a p99 of 128 to 272 ms there. So no shorter list of rounds could reach the goal. The lease had to go.

## The danger

A plan from before the change writes rows without the new column. If it updates a row in which a newer plan has set that column, the value is lost.
The SQL layer also counts on a table's definition staying as it is from a transaction's first lease to its end: for triggers' rows, deferred checks and cursors.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Commit in the catalog, and have a gateway bring the layout to a tablet that refuses it | Every writer would wait for that, and not every statement can start again. Transactions that are open at the commit would fail |
| Make old plans carry the columns that they do not know | Every path that builds a row would have to be right, moved keys and loads too. A miss loses values silently |
| Publish a hidden column first, and show it in a second commit | A crash leaves a dropped column, and old plans still meet rows that are too wide |
| Pause the table's writers at their gateways for the commit | They wait for the slowest open transaction and the slowest gateway, which is over 200 ms |
| Offer the layout to all tablets, then commit in the catalog | Chosen |

## The design

1. The statement waits for the transactions that have leases in the table, and stands in no line.
2. Every tablet logs an *offer* of the new layout. That changes nothing yet, so a failure leaves nothing to undo.
3. The catalog commits alone. A tablet now gets requests for both versions, and serves both.
4. The statement waits for the transactions that began meanwhile. Their node keeps the table's last definition for them, so each ends with the columns that it began with.
5. Every tablet takes the offer, and refuses old plans. Only then does the statement return, so it needs no clock to be seen everywhere.

Safety rests on one rule at the tablet (`tablet/src/ops/offer.rs`): **until it takes the offer, no row has the new columns.** A new plan's row is saved without them if they have their defaults, which loses nothing.
Any other value, and any load, makes the tablet take the offer first, in the same log. Taking it is an ordinary change of layout, so flushes, merges, backups and later changes see nothing new.
An old transaction may still commit after that. It has held its keys since before any could have a value, or else its commit names its version, and is refused.

A change that failed may have left an offer with the same version and another type. So an offer has a time, taken while the lease on definitions was surely held, and the latest wins, also in a merge.
A change that leases the table ends any offer, and while it is prepared no offer counts for its version.

It is used only for a statement that is a transaction by itself, on a table of 64 tablets or more, and for columns that no row can violate. A table that keeps its changes is left out, since a feed needs one moment for its new shape.

## What it gains

Sixteen writers ran the main job's kind of block on 694 tablets of eight nodes. The machine had 32 cores and a load average of 165, and ran a build without link-time optimization. The three cases took turns, seven times each.

| | The slowest block, median and range | The statement |
|---|--:|--:|
| No change, for as long | 133 ms; 112 to 200 | |
| Under the table's lease | 535 ms; 383 to 639 | 0.43 to 0.66 s |
| By offers | 196 ms; 125 to 305 | 0.84 to 1.14 s |

On 50 machines with 5,400 tablets, the slowest write took 0.09 to 0.16 s beside it, 0.08 to 0.15 without it, and 0.30 to 0.60 under the lease.

What is left is that each statement reads the catalog's version during its commit, and is then planned again.

## What it costs

- The statement takes at least 0.55 s, most of it a pause in which statements that were planned before the commit reach their tablets.
- A transaction that began during the change fails with `40001` if it stays open 10 s past the commit and then uses the table, or meets a tablet that has a new value. Under the lease it would have waited instead.
  So it does if a view or routine is defined, or a second table gains columns, in that time.
- Each request looks for an offer, and each statement for a kept definition. Neither sends or allocates anything.
- If its node dies after the commit, tablets keep the offer until they get a value or the next change. Those that have taken it do not merge with those that have not.

## What failed

At first an offer counted for nothing while any change of layout was prepared. A writer that was in line for its row then waited for the decision instead, past its own deadline, which woke it again at once.
The simulator's `columns` ordeal hung on that in one of its first 30 seeds. A request that waits for a layout now drops its deadline.

## How it was checked

300 seeds of that ordeal passed, with 20,000 faults, 5,190 splits and 524 merges among all their tables. `new_columns_keep_their_values.py` lost no increment on real processes, with nodes killed and changes cancelled.
Without those, none of its 33,000 increments failed. A second model's tests lost no value either, but found that it [passed table locks](bugs/new_column_passes_access_share_lock.md) and [failed loads](bugs/new_column_fails_load_begun_beside_it.md).

## What stands in the way

Most migration tools wrap each step in a transaction, which still leases the table. Its later statements might write the new column, and no tablet may show that before the commit.
A transaction that stays open for 5 s also sends the change back to the lease.
