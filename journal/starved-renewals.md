# Late renewals, stalls and queues on a starved machine

These were looked for again, and nothing was changed for them. The machine had 32 cores, and other programs kept its load at 90 to 300. All runs had eight nodes.

| Question | Run | Finding |
|---|---|---|
| Why does `shuffle-flood` miss its bound when short of cores? | Once with `--size 400000` on six cores, and five times with `--size 100000`, on a release build | All six missed it, with p99s of up to 9.6 s. One lost leases. In one we sampled the core threads: 70% of samples found them running or waiting for a core, and none waiting for a lock or a disk |
| Why do renewals fall far behind? | The same | Each holder renews every 50 ms on one connection, and is timed from when that was due. So while a renewal takes over 50 ms, the lag adds up. Its p99 rose and fell in ramps, as that predicts |
| Why is the repair's first second its worst? | The same | In all six it began at 0.5 to 3.2 s, and was lower at the end. A node is killed 3 s before. We infer that the holders are still working off the lag of that takeover, but did not show it |
| Does bulk traffic stop? | The same | It slowed to 1% of the links in one export, but every phase ended. The checker's `contended` with seed 230 was not run again |
| Do renewals keep their bound past the peak? | `overload --packets 8000 --size 200000 --seconds 4` on six cores | Not judged. The p99s were 481 to 688 ms, but the peak was 270 updates a second, so cores ran out and not packets |
| What stalls for 8 s? | 30 minutes of leased updates beside joins | 17 of 3 million statements took over 3 s. They were not traced |
| Do the queues without a bound grow? | A voter's disk hung for 150 s, under 49,000 writes of 2 kB and 102 tables made and dropped | It stayed at 12 to 14 MiB |

The leader replaces a voter that cannot save for 5 s, which ends what feeds its journal's queue. The transport's two queues are emptied on each turn.

Renewals on 200 machines were not run again. Whether their p99 of 422 ms includes renewals at the two that lost power is not known.
