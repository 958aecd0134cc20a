# The first version

Commit `e4df85e6308159e8b6dd5e362d828e555acd6b30`, tagged `first-version`, is the first that ran the main job end to end
with its tests. Later versions are measured against it, so the benchmark's traffic does not change from here on.

## Figures

Full size, with all 8 nodes and the load generator on one 8-core AMD EPYC virtual machine
(`bench main-job --rate 2000 --seconds 30 --connections 512`, once):

| | |
|---|---|
| Load of 10 million shipments and 20 million events | 111 s, 3.5 GB on disk |
| A join alone | 2.83 s; 2,646 MB shuffled (987 MB on the wire) among 64 workers |
| Leased updates | 2,008 a second; p50 42 ms, p99 178 ms; none failed |
| Renewals | p50 22 ms, p99 111 ms, max 200 ms; no lease lost |
| Joins under load | 48% of their speed alone |
| Wrong answers | 0 |

With 1 million shipments on a quiet 32-core machine, three runs: p99 of 30 to 35 ms at 2,000 a second and 45 to 68 ms at
5,000, both beside joins, and 16,700 to 18,500 a second when saturated without joins.

## Choices in the benchmark

- **The hot range moves.** "The newest 1%" could have meant the newest at load time. That is much easier, since a few
  splits settle it for good. We take it to follow the inserts, as real traffic would.
- **The join compares text from both sides** (`strpos(manifest, parcel)`), so that no optimizer can aggregate before the
  shuffle and shrink it below 2 GB.
- **An update writes back the version that it read, plus one.** `version = version + 1` would stay right even if the lease
  were doubled.
- **Our own small client.** The generator shares cores with the cluster, and a general client costs a task and a channel
  for each connection. This was argued, not measured.

One mistake was in the generator. An order had 10 s from its arrival to its answer, so under overload each was started
just in time to be abandoned with its connection, and one run answered nothing for 600 s. Waiting and being served now
have 10 s each. That changed no statement, key or rate.
