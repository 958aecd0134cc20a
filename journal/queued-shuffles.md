# Large shuffles take turns

## The problem

On [50 machines](where-the-time-goes.md#on-a-history-with-50-machines), 32 analysts' joins took 144 s each, where one alone took 9. They began again 37 times. Updates' p99 was 1 to 4 s while they started,
and the table gained 780 tablets, which merged only afterwards. A second such run counted each gateway's requests. The other causes come from reading the code against those figures, and no change was tried alone on many machines.

| Cause | What followed | Change |
|---|---|---|
| A snapshot waited 100 ms for the slowest owner, and then asked every tablet for the time, which each confirmed with its stores | In one second, 30 gateways each sent about 8,000 requests. Lone joins did it too | It waits 25 ms for each tablet that a node has, and then asks them by owner |
| Only memory limited queries, and the more nodes share a join, the less each needs. So all 32 ran at once | Each node opened thousands of streams together, and gave each join 30 ms at normal priority. All joins ended late | A role runs two large shuffles at a time |
| So 32 snapshots lived for minutes | Every flush froze them. A tablet with a frozen snapshot cannot merge, while rising keys still had about three tablets a second cut ahead of them. That is the 780 | A queued `SELECT` gives up its snapshot, and its statement starts again with its turn in hand |
| A tablet's memtables outlive its move by 60 s, and plans were older than that | 15 new starts | A query is planned after its wait |
| Among many nodes, some are always slow. A join left them after a second, each time, and the third time also ran on its gateway alone | 22 new starts | Each further run first gets twice the time that was lost. Leaving a node by choice no longer counts as a loss |
| A wide scan waited 100 ms for [its ceiling in the map](scans-by-tablets.md#one-ceiling-for-a-wide-scan), on hosts where an update's median was 60 | After a miss every tablet wrote to six stores, just when the cluster was slow. We do not know how often that happened | It waits as long as a snapshot does |
| A survey that met a new layout asked each tablet alone, to hear the same error | Probably the 6,900 requests that one gateway sent just after `ADD COLUMN` | It asks one first |
| The dealer planned 32 parts for each node in a round, from one tablet up, and each round waited for its slowest owner | Beside updates, a join sent next to nothing for 6 s of its 9 | A scan that will read all plans up to 128 for each node from the start |

## Options for the limit

| Option | Why, or why not |
|---|---|
| Seats in each node's ledger of memory | A query would queue at 200 nodes in turn, with its plan and its snapshot ageing, and again after each new start |
| A default for `leasegrid.max_queries` | Small queries would queue behind large ones, and an idle cursor would keep its place |
| Queue before the first snapshot | Only a survey tells that a query is large |
| **A line at the node that keeps the role's counts** | It costs one stream. A turn ends at the first row, so no client can sit on it, and after 30 s, so no endless query can |

Two and 256 MB are not tuned. The line only spares the cluster, so a query that cannot reach its keeper runs without a turn.

## Counts

Six nodes with 1.5 million shipments over 3 million old ones, 32 analysts and updates, for 90 s. These are single runs of quick builds on a machine at a load of over 130, so their times say nothing,
and neither served the 3,000 updates a second that were offered.

| | Before | After |
|---|--:|--:|
| Joins running at once | Up to 21 | 2 |
| Joins finished | 0 | About 18 |
| New starts: for a slow node; for lost memtables | 7; 4 | 1; 0 |
| The oldest running join, s | 89 | 18 |

That rate is too low for cuts ahead of the keys, so these runs do not show the merges.

## One line, and turns that do not lapse

On 50 machines under faults, joins came to take over 30 s. Each lapse then slowed the rest, 11 ran at once, and ten finished in 330 s. A new keeper forgot those that ran, a waiter gave up on its keeper after 5 s, and 32 roles ran 32 joins.

| Option | Why, or why not |
|---|---|
| Keep a turn while rows advance | Argued: an endless query's rows advance too |
| One more whenever the line has stood for 30 s | Calculated: joins of 90 s each would be about 30 before the first ended |
| A turn lapses once a later one has overtaken it | Argued: beside a stream of quick joins, every long one lapses |
| **One more once the youngest has run for 30 s, and twice that for each further one** | It needs only each turn's age, which a new keeper can be told. Beside old, endless queries the next starts as soon as the last has ended |

The cluster runs four and a role two, so that one role never shuts out another. A lone join left 50 machines 70% idle, so two for all would be too few. Roles are served in rotation.
A waiter does without only after 30 s in which a keeper that is up has not answered.

Eight machines with capped links joined two series of 20 million. The host's load was 130 to 270, so only runs that were side by side compare.

| | Joins finished | Running at once |
|---|--:|--:|
| 4 Mbit/s, 400 s, side by side: one analyst | 13 | 1 |
| 32 of one role | 20 | 2 to 4 |
| 32 of 32 roles | 22 | 4 or 5 |
| 6 Mbit/s, 300 s, side by side: 32 roles, before | 5, the first after 264 s | 32 |
| One role, after | 12 | 2 or 3 |
| Side by side on a quieter host: one role, before | 23 | 2 to 5 |
| 32 roles, after | 25 | 4 to 6 |

Joins there were too quick for one role's lapses to feed on themselves. On the paused clock of `places/turns/tests.rs`, joins of a minute each stay at four for one role, and seven for 32.

## What is left

- Above READ COMMITTED, and in a write or a function, a queued query keeps its snapshot. Any snapshot that lives for minutes still holds up the merges of tablets that are written meanwhile.
- Shuffles that each take over 4 minutes start faster than they end, until memory makes them queue. Behind many roles' endless ones, the line moves by only one in 4 minutes.
