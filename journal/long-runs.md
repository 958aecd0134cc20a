# The main job for a minute and more

## The problem

Beside joins, p99 was under 50 ms only up to 35,000 updates a second, and only in runs of 15 s. [The last search](the-slowest-updates.md) had left a cache of files
that never stayed warm, saves of 6 ms, and owners that stalled for 10 to 25 ms.

**50,000 a second under 50 ms is not shown here.** The figures are from one visit to one 32-core Zen 3 machine, with a plain release build of `664e70f0`, probes and switches.
The commit "Keep the probes and switches of the long runs" has those as a patch, with every losing design. The kept changes were then written properly, and that form was not timed by itself.

## The cache of files

**Each long query emptied it.** A snapshot that outlives a flush is frozen, and shares its tablet's segments. When it ended it released them all. Stores take that only as a hint, but the owner
evicted them. It now releases just those that the tablet does not have. A tablet also no longer evicts its neighbour's part of a segment that they share since a split.
We found this by reading, and did not time it alone.

**After a load it was cold.** Under load the copies get a few megabytes a second, just when each miss costs two core threads. So a large tablet now copies its files once its writes have stopped.

| 10 million shipments, beside joins | Copied before; during the run, MB | Rows fetched from stores, thousands a second, by fifths of the run |
|---|--:|--:|
| With the eviction, from the last search: 115 s | Not counted; 5,500 | 6 to 9.5 throughout |
| Without it: 45 s | 3; 1,200 | 10.4, 7.2, 4.0, 1.8, 1.0 |
| **And copied after loading:** 100 s | 1,775; 1,000 | 1.3, 0.4, 0.4, 0.5, 0.4 |

The price is that a load which nobody reads by key moves about half as many bytes again, up to 288 MiB a node. The second run fell 5 s behind at 42,000 a second, and the third kept up.
But the second's host took 1.6 cores, and it ran under `perf`, so that pair does not give the gain in latency.

## A run of 100 s

That third run had a p50 of 21 ms and a p99 of 57, with the switches below set at random. By periods of 2 s, p99 was 36 to 84 ms with no trend, and once 212, for which we have no cause.
Over the cluster, flushes wrote 8 to 13 MB/s and compactions 3 to 11, and scrubs read up to 87. A sync took 0.60 to 0.75 ms throughout. **So upkeep does not make a long run worse than a short one.**
The oldest runs are first rewritten after about four minutes, which we did not reach.

**Owners stall because they lose their cores.** In the 150 longest stalls of the 45 s run, core threads were preempted for 48% of the time, and sessions' threads for 89%.
Most often another node's core thread had that core. No function of ours had over 4%.

## Switches

Each was set at random every 0.3 s of the 100, and a least-squares fit gave these changes in percent. One standard error is 2, 4 and 4. Bulk is mostly the joins' bytes.

| Switch | p50, p99, bulk | Kept |
|---|--:|---|
| **Core and sessions' threads pinned, and the nodes' lesser threads kept off those 16 cores** | −13, −19, +13 | Yes, below |
| Bulk in flight held at 40 kB; at 80 | −17, −13, −43; +1, +6, −8 | No: joins pay for it |
| The generator naps 50 µs, not 200 | −8, −10, +2 | Yes. This changes the measuring, not the database |
| Sessions woken before the log's chores | −3, −5, −1 | Yes. Earlier fits leant the same way |
| The owner's own store preferred | −3, −3, +4 | Likewise |
| A spare runs sessions from a line of 48; of 96 | −3, −6, −7; +2, +1, −4 | No |
| A spare sends from 8 messages; never | 0, −9, −14; +5, −4, −5 | No |
| A journal write every 1.2 ms; every 0.7 | +2, +13, −11; −2, +16, −6 | No, though saves were 9 and 19% shorter |
| Appends spaced by 0.35 ms; not at all | 0, +3, −7; 0, 0, +1 | No. With the row above, they took 3 and 7% from the peak |
| The generator wakes exactly for each arrival | +9, +7, −6 | No |
| Journal files of 8 times what they hold | +1, −5, +2 | No |
| Scrubs without read-ahead; paused | +4, +5, −7; 0, +8, +6 | No |
| Short slices for upkeep; journals; journals and spares | +3, +3, −7; +4, +3, −4; 0, −1, 0 | No |
| Commands taken between a turn's writes | 0, +4, −8 | No |
| One write a turn; passes of 48; records never paced or coded | +3, −3, +2; −1, +1, −3; −1, +4, +6 | No |
| An earlier spare store; a writers' reserve of 32 kB | 0, 0, +8; −1, −2, 0 | No |

### Seats, a third time

[The last seats](turns-and-wake-ups.md) were for the core thread alone, were held for good, and needed lock files. Now both busy threads have one, only while both run for most of the time, and a node's id picks
the pair. One that is queued for 35% of half a second has a rival, so it leaves, and tries again ever more seldom. A node that has its machine to itself pins nothing.
The fit pinned threads from outside, so those thresholds are argued from the runs' usual shares, and not tuned.

## Closed loops

These are pgbench's thousands a second on loopback, with a million rows, and settings alternated every 0.24 s for 13 to 15 s. In brackets are the busy cores, pgbench's too.
In the last column, settings that should not matter moved it by up to 15%. PostgreSQL was not run beside them.

| | `FOR UPDATE`, uniform, 256 clients | One statement, uniform, 256 | `FOR UPDATE`, zipf, 64 |
|---|--:|--:|--:|
| As it was | 45.5 (18) | 59.9 (12) | 8.6 (10) |
| Appends not spaced | 46.1 (18) | 64.6 (12) | |
| **Journals do not gather** | 52.0 (20) | 81.7 (15) | |
| Both | 52.8 (21) | 82.9 (16) | |
| Threads poll for 0.15 ms before they sleep | 49.8 (21) | 65.6 (14) | 8.9 (15) |
| Seats | 43.6 (18) | 61.3 (11) | 7.9 (9) |
| Other appends wait for a hot key's next commit, up to 1.2 ms; 2 | | | 7.9 (9); 8.2 (9) |
| The latter, and polling for 0.15 ms; for 1 ms | | | 9.8 (14); 11.0 (19) |

So gathering costs a closed loop up to a quarter, and helps the main job's tail and peak. Both write about as many bytes, so the old rule could not tell them apart. Their turns can:
a confirmation took 0.2 to 0.3 ms here, and 0.8 in the main job, whose turns were 0.37. A journal now gathers for five turns at most. The bold row is the most that this can gain.

The last row might meet the goal for hot keys, but with nine more cores, and it rests on one noisy run.

## Light load

At 2,000 a second p50 was 4.5 ms. With an exact timer in the generator it was 4.3, and without the generator's naps too, 3.9. No switch in the nodes moved it, or their 7 cores.

## Wrong guesses

- That shorter saves make a shorter tail. Each way to shorten them made more writes and wake-ups, and lost as much elsewhere.
- That scrubs, whose read-ahead can reach 8 MB, or upkeep threads with long slices caused the stalls.
- That an idle disk would speed up a hot key. A sync took 0.36 ms against 0.41.
- That a build at its usual speed shows a quiet host. Our first machine built as usual, then lost 14 cores to its host, and served under 3,000 updates a second. Four seconds of threads that sleep and wake
  tell more: they lost 0.1 cores on the machine that we used, and 2 on one that we gave back.
