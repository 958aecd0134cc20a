# Snapshots cost a message for each node

A gateway told each tablet of each snapshot once a second, and asked each tablet of a statement's ranges for the time. An index read's range is its whole table.
At 20,000 tablets, one idle REPEATABLE READ block sent 0.9 MB a second on the lease lane. Counts below are from [the test of size](test-of-size.md), on 6 nodes and 510 tablets, about 60 to a table.

| Change | Form | Before | After |
|---|---|--:|--:|
| One message to each owner, which its tablets look up at their ticks. Tablets that are neither written nor scanned log nothing | An open block, bytes over idle in 12 s | 437,000 | Under the noise, about 10,000 |
| Owners are listed from the map's differences, not by a walk | A one-row REPEATABLE READ block, kB allocated. It is 76 at a tenth of the tablets | 116 | 76 |
| A snapshot of more tablets than there are nodes asks each owner, in a round that waiting statements share | A write of the first ready row, by a subquery, requests | 155 | 23 |
| One lookup below the engine's operators reads at a guess | A read by a unique column beside `count(*) OVER ()`, requests | Over 60 | 1 |
| A limited scan that crosses a tablet's end reads at a guess | A page of ten rows there, on 60 nodes, requests | 68 | No longer grows |
| Empty neighbours merge below the floor of two tablets a node | `claim_walks_drained_tablets_in_turn` | Fails | Passes |

What is left of a block is two requests for each node, and that [misses the goal](size-measured.md#a-repeatable-read-block) of 1 ms.

## A guess for STABLE functions

A statement shares one snapshot with its `STABLE` functions, whose reads are not known ahead. So a key from a function cost 8 requests on 6 nodes, and 62 on 60. It now costs 2 on either.

A statement that only reads takes a guess, as lookups do. It gives all its rows at its end, so nobody sees it start again with a real snapshot. It does that when it meets a newer row, is about to scan,
has run as many statements as there are nodes, or comes to a body's statement that could act, such as by `nextval` or `pg_sleep`. An inner statement never starts again by itself then: ten tries at each depth would all fail.

**Writes and locking reads still ask every node.** The same guess was designed for them, and not built. After a wait for a row, a guess always meets the newer rows of whoever was waited for. Starting again would show
them, where PostgreSQL keeps the old snapshot. So the first attempt could wait for nothing, and would have to give its leases back, and a busy queue would often make two.

## Empty tablets

A scan with a limit asked them in turn. After eight it now asks ahead, twice as many in each round and up to 65, and waits for none beyond the first that has a row. Behind 100 empty tablets that is 15 rounds in place of 100, by count.
It still sends each a request. At first it asked ahead after two, and `claim_walks_drained_tablets_in_turn.py` counted 8 requests among six tablets, where it allows 7.

A scan from the highest key found its first tablet by walking all before it. That allocates nothing, so the test of size could not see it.

## Health, and drains

Each check of health brought the leader every tablet's report, with its list of stores, and a drain did that every second. Now tablets with the same trouble share one report (`control/src/brief.rs`),
which is exact for the stores that the leader names, and a superset for the rest. The union alone would have miscounted the tablets of a silent store, so the leader then asks once more, naming it.
In the test of size that took a check from 27 kB to 5.3, nearly all of it tablets' ids. So the commonest kind's are left out, if a digest shows that both sides mean the same tablets: 0.8 kB at either size.

## Options

- **Owners push each message to their tablets.** With 200 gateways that is 80,000 visits a second. Tablets tick anyway, so they pull.
- **Ask only the owners of a statement's tables.** We nearly built this, and it is wrong. A commit's time may come from a tablet of any table, and `NodeNow` waits for no prepare. So the round asks all owners.
  An unrelated slow node would then hold up the statement, which falls back to its own tablets after 100 ms, or [later if they are many](queued-shuffles.md).
- **Guess the snapshot of a write with several reads.** It would end the last forms that ask every node. But a guess can fail after the statement has written or acted, and then needs a way back for each. Not built.
- **Remember which tablets are empty.** A reader must ask them anyway, to be right. So they merge. Asking them by owner would save messages, but most of the cost is in reading their deletions.

## Why snapshots failed with `72000` beside moves

The simulator excused that error whenever a tablet had changed owner. We first blamed timing alone: a move waited 350 ms for pins, a starved gateway is later, a pin that is sent to a tablet that has just split is dropped,
and a merge did not wait at all. Now the owner asks. A gateway's answer lists its snapshots, and any later one is past the owner's clock.

The new ordeal `reshaping` then still lost snapshots in 15 seeds of 100. Most were the test's own fault: its merges gather tablets by deposing their owners. Without that, 4 of 100 failed. In those, as far as the fix shows, a
prepared write lay beneath the snapshot when its tablet moved, so that it could be neither frozen nor carried. A move now waits up to a second for such decisions, and none of those seeds fails. Of 150 more, one did, for a cause that is [not yet known](../docs/known-issues.md#without-a-script).
We cannot tell which of these causes was behind the one failure in 142,591 operations on real processes.
