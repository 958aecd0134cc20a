# A quiet tablet is tidied once scans have paid for it

Ten quiet seconds rewrote a tablet once a 32nd of its rows had changed. Updating 6% of a 4 GB table so wrote 25 bytes for each byte updated. The rule served scans, which need not merge a tidy
tablet, and deletions, whose space users wait for. So it now applies only to those: a 32nd must be deletions, or scans must have read the tablet eight times. Eight is a guess at what a rewrite costs.
Busy tablets, and so the main job's, merge as before.

The table has rows that do not compress, in flushes of 1% of the tablet with a quiet spell after each (`crates/rows/tests/rows/space.rs`, run for 60 rounds).

| Rows updated | 6% | 20% | 29%, which rewrites the oldest run | 57% | 58%, the next rewrite |
|---|--:|--:|--:|--:|--:|
| Bytes written for each encoded byte updated, with parity | 2.8 | 4.9 | 10.9 | 8.4 | 10.9 |

**The long run misses the goal of 10,** and smaller flushes will miss it by more. About half of it is merges among the newer runs. Merging those eight at a time should meet the goal, but would leave about three times as many runs
for every range read and scan. That was not built.

Segments that tablets share since a split cannot move for balance, and used to go with the quiet rewrite. They are now rewritten by themselves, without the rest of their run: once the tablet is quiet, or after a minute.
