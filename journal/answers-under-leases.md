# What a block that has lost a lease may be shown

**Each owner's answer raises one date, and a block's leases are confirmed before any answer whose date has passed them.**

## The problem

A transaction lease ends with its owner, and an explicit one can be revoked or run out. The holder hears of neither. Its commit
fails, but until then it could be shown rows that others wrote after the loss, beside the rows that it had locked before.

Five fixes each added a shape of statement to a list, and eleven other places confirmed leases for reasons of their own.
`tests/faults/fixed/lost_lease_forms.py` tries 289 statements in such a block. At READ COMMITTED 46 showed half of a transaction, a plain
`SELECT` of the locked row among them, and at SERIALIZABLE two did. The checks were also dear: 150 updates by a unique column sent
11,555 requests, since each read of an index asked every tablet in which the block had a lease.

## The rule

Whoever writes a key after its lease has ended does so at a time above that lease's token, and above the last time at which its
owner vouched for it. Tokens and those times lie under the tablet's saved ceiling, where a successor starts, so this assumes nothing about clocks.

- Each table's `Footprint::whole_at` is the lowest such time among its leases.
- `txn/src/news.rs` keeps the latest time whose writes the connection may have learnt of. All requests to owners end in one function, which raises it.
  A page of rows bears the time of the last write to the keys that it passed, deletes included. Any other answer counts as new, unless its
  request is listed as showing no rows. So does a new catalog, and a query's snapshot.
- `Connection::check_answer` compares the two before each batch of rows, each tag and each error about data. The driver asks the same at the end
  of an attempt, since a block's first statement can still start again there. Only the tags that mark, undo or end a transaction are left out,
  since [any other may tell of rows or definitions](bugs/passed_test_shows_rows_after_lost_lease.md).
- A confirmation is one `VouchAll` to each owner. A tablet that has moved, or any before version 6, is asked by itself.

Two kinds of lease are left out, as they promise the client nothing: those in storage that the transaction has created, and the anchors of a transaction that has only loads.
An error about data always confirms, since an old row can cause it too.

## The options

| Option | Why not |
|---|---|
| Lengthen the list of shapes | It was drafted. Each new way to read would need its line, and a missing one is silent |
| Confirm after every statement | A round more for nearly every statement of every block. The main job's ranges would need an exception |
| A deadline from the owners' saved ceilings | It spares only blocks under about half a second. Owners would have to pass their ceiling before any expiry, moves could not lower it, and explicit leases would always pay. Not built |
| Fail when the map shows a takeover | The map can be late, and an expiry does not change it |

We first took deleted rows for the obstacle, as they bring no grant. But a page dates their absence too, which REPEATABLE READ already relies on.
What was missing were the dates of plain reads.

## What it costs

Requests to owners for one run, the median of 30 on six nodes with one client:

| Transaction | 0.5.0 | Now |
|---|--:|--:|
| `BEGIN`, `FOR UPDATE` of a row or of ten, updates, `COMMIT` | 3 | 3 |
| Acquire, read, update, release; the same in a block; for a range | 5; 6; 7 | 5; 6; 7 |
| An order and two items, with foreign keys | 17 | 17 |
| An update, then a sum over its table | 5 | 6 |
| 150 updates by a unique column, over 90 tablets (one run) | 11,555 | 463 |
| The same, while each row is written just before its turn | | 1,314 |

A block pays a round when it reads a row that was written since its oldest lease was granted or confirmed, or runs a query in the engine.
The owner still confirms each of its tablets' epochs, so its own work does grow with the tablets in which the block has leases.
