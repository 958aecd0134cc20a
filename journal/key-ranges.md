# One derivation of key ranges, and indexes of every kind

## The problem

Seven ordinary statements cost time in proportion to their table, where PostgreSQL's did not. Each had fallen off a special case.
The planner took one `OR`, and only if every side looked narrower than the rest. It dropped a second `IN` list past 32 keys, and gave up on an
`OR` of over eight sides. An index forgot its `DESC`. Partial, expression and covering indexes were refused, which stopped frameworks and dumps.

## Ranges

| Option | Verdict |
|---|---|
| Add a case for each shape | The next shape would fall off too |
| Evaluate the condition as a tree of sets at each execution, coarsening past a limit | Argued. Whether the result is exact would then be known only late. But the plan needs that, to leave out the filter, push a limit down and lease a range with its gaps |
| **Multiply out into paths when planning, and intersect sets of values at each execution** | Chosen (`plan/paths.rs`) |

A set of values is a list of intervals of *encoded* bytes. So a falling column, NULLs that come first, and the row's key inside an entry all need only their own
spelling, and the rest is shared. A comparison of rows needs no case at all: it is an `OR` of paths.

Multiplying is bounded, at 1,024 tests or eight times the statement's own. Two lists of unknown length have no such bound. They give two
candidates, the product and the first list alone, and [the trial](lookups-by-trial.md) picks between them.

The same sets prove that a query implies a partial index's predicate: the values that it leaves must lie within those that the predicate allows. With parameters, that
last step waits for the execution. So one cached plan serves `state = $1`, and takes the index just when it may.

## Orders

Without statistics, each new way is only one more entry in a choice:

- **Skipping** reads 32 entries, notes their leading values, and leaps past the last. Then all values are looked up together.
- **Refilling** serves a limit over `HAVING`. It asks for twice the groups, and for four times more while too few pass.
- **Windows** run in the session, by the engine's own code, so that a limit or a rank can reach the key beneath them.

Rows and entries read, of 20,000 rows, as `tests/cluster/key_ranges.rs` counts them. Each line has its own mechanism.

| Statement | Reads | By |
|---|--:|---|
| A page of 20 after `(shop, item) > (x, y)` | 20 | Paths |
| Two lists, of 2 and 17 | 17 | Paths |
| An `OR` of ten sides over three keys | 19 | Sides grouped by their columns |
| A claim by `priority DESC, due` | 32 | A falling column |
| Ten rows by `state = $1` | 10 | A partial index, read alone |
| The last five, with an included column | 5, and 10 if the rows are read too | Index only |
| One row by the key's second column | 65 | Skipping |
| The latest row of each of four groups | 454 | Skipping. 257 of them show that the table is not tiny, once for a plan |
| A running sum's first five | 6 | A window in the session |

## What went wrong

- **A skip that fails is dear.** `SELECT DISTINCT` over 997 values leapt until its allowance was spent, every time: 100 ms on a busy machine, where the scan took 8.
  A node now remembers that for a minute.
- **Splitting every `OR`** took 26 s to plan a thousand of them over 17 indexes. Three are tried now, and that statement takes 0.7 s in all.
- **The right keys were not enough.** With 34 keys derived, the two lists still took 7 to 11 times as long on a large table as on a small one, and 16 articles 5 to 6 times.
  The keys lay in several tablets, and a lookup took a snapshot and asked those in turn. Asking all at once, at the gateway's clock, made it 1.3 to 1.7 times.
- **A queue's claim read 2,400 rows** if any other index could serve one of its conditions, since that rival was tried first and to its end. Now the claim's own first page
  comes first, and the rival only if the filter drops some of it.
- The generated tests found that a skip needs its leading column even where the query has pruned it.

## Entries

A descending column is its bytes inverted. The inverted tags happen to be unused, so keys still describe themselves and storage did not change.
The row's key always rises within equal values. A falling one would suit `created DESC, id DESC`, but there ties are few. In `priority DESC, id` they are the whole queue.

An expression is stored as text with holes, [as checks are](definitions.md), and bound for each plan. Storing the bound tree would have made the expression type a stored format.

Leases are on rows, so an entry stands in for its row only where no lease could matter: not at SERIALIZABLE, nor beside explicit leases.

## A rising column

Inserts with random keys went to a table with one index, on eight nodes of a busy machine, for 20 s at 2,000 to 4,000 a second. The share is that of the index's requests which its busiest tablet had.

| Index | Tablets | Busiest |
|---|--:|--:|
| `(at)` | 1 | 100% |
| `((n % 8), at)` | 9 | 15% |

An expression index and skipping thus give stripes, with no new syntax. We did not make them automatic. Every ordered read would pay for eight stripes,
to lift a limit that few tables reach, and a table with a serial key has a hot tablet of its own anyway. Neither the gain nor that cost has been timed on an idle machine.
