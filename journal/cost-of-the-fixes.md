# What the fixes of 0.5.0 cost the main job

Several fixes added small steps to a leased update: an owner's check that five stores have answered lately, a guard against panics, a mutex for each
statement, and a few tests of flags. Each bug's file has its own cost.

`scripts/measure target/release/leasegrid '--saturate --analysts 0'` ran alternately on 0.4.0 and on 096eb23d, on 32 cores of an AMD EPYC that ran nothing else:

| Build | Updates a second | p99, ms | Renewal p99, ms |
|---|---|---|---|
| 0.4.0 | 47,725; 48,151; 43,351 | 26.1; 25.7; 27.9 | 8.5; 7.8; 9.2 |
| 096eb23d | 45,948; 50,067; 48,783 | 26.4; 25.5; 25.3 | 9.3; 7.5; 7.6 |

No cost shows beyond the spread between runs. A second setting, 2,000 updates a second, was cut off by the runs' time limit, so the cost to an idle tablet's
first read is not measured. Nor are joins, or later commits.
