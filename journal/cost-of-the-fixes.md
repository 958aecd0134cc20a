# What the fixes of 0.5.0 cost the main job

Several fixes added small steps to a leased update: an owner's check that five stores have answered lately, a guard against panics, a mutex for each
statement, and a few tests of flags. Each bug's file has its own cost.

`scripts/measure target/release/leasegrid '--saturate --analysts 0'` ran alternately on 0.4.0 and on 096eb23d, on 32 cores of an AMD EPYC that ran nothing else:

| Build | Updates a second | p99, ms | Renewal p99, ms |
|---|---|---|---|
| 0.4.0 | 47,725; 48,151; 43,351 | 26.1; 25.7; 27.9 | 8.5; 7.8; 9.2 |
| 096eb23d | 45,948; 50,067; 48,783 | 26.4; 25.5; 25.3 | 9.3; 7.5; 7.6 |

No cost shows beyond the spread between runs.

Later, 20 s of that and then of `--rate 10000`, beside an analyst's joins of ten million shipments, ran in the same way. Every answer was right.

| Build | Peak, updates a second | At 10,000: p99, ms | Renewal p99, ms | A join beside them, s |
|---|---|---|---|---|
| 0.4.0 | 49,326; 47,175; 50,639 | 35.8; 30.7; 28.9 | 31.1; 15.3; 15.6 | 0.99; 0.92; 0.83 |
| 2e0bca88 | 47,566; 50,514; 49,036 | 30.3; 88.1; 28.8 | 17.0; 17.3; 16.8 | 0.91; 0.81; 0.90 |

Again no cost shows in the medians. The one p99 of 88 ms is unexplained.

On a host that was short of cores, 15 s at the peak gave 43,264, 38,191 and 41,538 updates a second on 0.4.0, and 43,608, 40,563 and 33,665 on 49cd6281.
The median is 2% lower, which is within the spread. Job queues and blocks on hot rows have gained rounds, and are not measured.
