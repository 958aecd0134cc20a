# Spreading a sudden load

## The problem

A load that fell on one tablet took 10 to 20 s to spread over a large cluster. The main job does the same to its newest tablet after every load of the tables.

Real clusters on a shared machine were too noisy to show why, so `crates/sim/tests/nodes/sudden_load.rs` runs whole nodes on a paused clock. Clients begin to update one tablet's rows evenly, and
the table gives the share of those rows at the fullest owner. Each row adds to the one above.

| After 2 s | 8 nodes; 0.125 is even | 50 nodes; 0.02 is even |
|---|--:|--:|
| As before: three windows, at most 8 pieces, 4 moves a round | 0.32 | 0.24 |
| Two windows, and up to 32 pieces | 0.14, reached at 1.8 s | 0.22 |
| A first window that may be short, and 32 moves at once from a node with twice its due | 0.20, reached at 1.2 s | 0.07, reached at 1 s |
| No move of a tablet before its first report | 0.17 | 0.048 |
| 1,024 samples in place of 256; six seeds | 0.13 to 0.16 | 0.038 to 0.046 |

On 8 real nodes with 10 million rows, the main job's two hot tablets were cut about 0.6 s after it began, and their pieces had moved 0.8 s later. We have not run it on separate machines.

## Why it was slow

A round of watching, cutting, reporting and moving takes most of a second. The owner cut only a piece for each 2,000 requests a second that it served, and an overloaded owner serves few. So the load was
halved round by round. Now the owner cuts pieces of half its node's *other* load, which is its guess at what any node can take, and one round is usually enough.

## Wrong guesses

- Faster moves first made the result worse. Before its first report a piece weighed nothing, so it was moved to even out bytes, and then had to rest for 5 s on a node that was given busy ones too.
- The test later failed at 0.191 against its bound of 0.1875, after an unrelated change. Pieces are weighed by the samples that cut them, so they look equal whatever they are. More samples fixed it, and the bound stayed.
- It failed again once commits took two rounds: slower clients left too few samples in a window. Every request is now sampled, up to 2,048.

Letting the leader choose the pieces was only argued. It knows the cluster's true average, but would add a report and a wish to each round.

## The cost

The main job now has about 140 tablets after 20 s where it had 125, since some pieces are cut from the cold part of a hot tablet. They merge again later.
