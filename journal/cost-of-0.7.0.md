# What the fixes of 0.7.0 cost

**The first fixes changed no rate or latency of updates measurably.** With [the later changes](#after-the-changes-for-speed-at-the-limits), the peak is still the same, but beside joins p99 and a join take 9% longer.

## Method

0.6.0 (`06bcda88`) and the fixes (`b3accd6f`) took turns, three times, old first, with no run to warm up. Both were built by `cargo build --release --locked`.
The machine was an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB, on a shared host. It ran the clients and 8 fresh nodes with default settings.
They talked over loopback, not the lab's links, so these figures do not compare with those of `docs/performance.md`.

```sh
many='--connections 3072'
scripts/measure BUILD "$many --rate 35000 --seconds 15" "$many --saturate --analysts 0 --warmup 3 --seconds 10"
leasegrid bench orders --url "$(leasegrid urls | paste -sd,)" --work queue --orders 100000 --seed 1 --seconds 7
pgbench -n -M prepared -c16 -j4 -T6 -f SCRIPT URL
```

The main job had its full 10 million shipments, and each build generated its own load. The other work ran on a second fresh cluster.
pgbench 15.18 connected to one node, and each client had 1,000 rows of its own. One script reads and updates a row by key in a REPEATABLE READ transaction.
The other updates a row by key, under a PL/pgSQL `BEFORE` trigger with an `IF` and a `RAISE`, which is not folded.

## Results

Cells list the runs in order. A difference counts only if the new median is outside the old range.

| | 0.6.0 | With the fixes | Ratio of medians | Counts? |
|---|--:|--:|--:|---|
| Saturated without joins, a second | 62,008; 65,974; 55,369 | 60,844; 58,619; 64,386 | 0.98 | No |
| The nodes' CPU for each, µs | 338; 308; 363 | 340; 352; 323 | 1.01 | No |
| 35,000 a second beside joins: p99, ms | 31.5; 33.5; 48.1 | 35.6; 35.3; 37.6 | 1.06 | No |
| Renewal p99, ms | 12.4; 11.5; 15.9 | 13.0; 24.3; 14.8 | 1.19 | No |
| A join then, s | 1.73; 1.76; 2.21 | 1.63; 1.87; 2.23 | 1.06 | No |
| Joins' speed against alone, % | 22; 21; 17 | 23; 21; 17 | 1.02 | No |
| A join alone, s | 0.38; 0.37; 0.38 | 0.37; 0.40; 0.39 | 1.03 | **Slower,** by the last digit |
| The queue, 16 workers, a second | 3,564; 3,456; 3,100 | 3,531; 3,347; 3,686 | 1.02 | No |
| Its p99, ms | 6.9; 7.4; 8.0 | 7.3; 7.3; 6.6 | 0.99 | No |
| REPEATABLE READ transactions, a second | 2,024; 1,978; 1,771 | 1,976; 1,999; 2,055 | 1.01 | No |
| Updates with the trigger, a second | 6,454; 6,406; 5,493 | 6,195; 5,913; 6,219 | 0.97 | No |
| The whole run, with loading and checks, s | 110; 106; 113 | 114; 113; 120 | 1.04 | **Slower** |
| The main job's part of that, s | 87; 83; 88 | 90; 88; 96 | 1.03 | **Slower** |
| The whole run's CPU, s | 1,833; 1,766; 1,792 | 1,855; 1,866; 1,913 | 1.04 | **More** |
| The host kept the cores waiting, s | 7; 3; 34 | 16; 8; 24 | | |

Every answer was right in all six runs, and no healthy lease was lost. No transaction of pgbench failed, and the tables' sums matched its counts.

## Verdict

- The main job's peak, CPU for each update and latency are within the old range. So are the queue, REPEATABLE READ and the trigger.
- The old range is wide, 17% for the peak, because the host disturbed the third old run. So a cost of a few percent would not show. All three new runs with the trigger were 3 to 8% below the two quiet old ones.
- The whole run took about 4 s longer. The trials have fixed lengths, so that lies in starting, loading, the checks, or the joins alone, whose number varies. Those were not timed apart, and the cause is not known.

## After the changes for speed at the limits

0.6.0 (`06bcda88`) and the newer code (`30668eb4`) took turns, three times, old first, with no run to warm up, on a fresh machine of the same kind.
Only the main job ran, by the first two lines of the commands above. So the whole run here compares with "the main job's part" there.

| | 0.6.0 | `30668eb4` | Ratio of medians | Counts? |
|---|--:|--:|--:|---|
| Saturated without joins, a second | 65,667; 72,293; 70,470 | 70,976; 66,549; 73,668 | 1.01 | No |
| The nodes' CPU for each, µs | 318; 287; 294 | 290; 313; 283 | 0.99 | No |
| 35,000 a second beside joins: p99, ms | 31.9; 30.8; 29.8 | 33.3; 36.6; 33.5 | 1.09 | **Slower** |
| The worst second's p99, ms | 52; 55; 78 | 47; 214; 157 | 2.85 | **Slower** |
| Renewal p99, ms | 13.1; 19.5; 15.0 | 13.4; 53.8; 23.2 | 1.54 | **Slower** |
| A join then, s | 1.60; 1.66; 1.54 | 1.75; 1.83; 1.55 | 1.09 | **Slower** |
| Joins' speed against alone, % | 23; 22; 23 | 20; 20; 22 | 0.89 | **Lower** |
| A join alone, s | 0.37; 0.36; 0.35 | 0.35; 0.37; 0.34 | 0.97 | No |
| The whole run, with loading and checks, s | 87; 79; 84 | 81; 83; 84 | 0.99 | No |
| The whole run's CPU, s | 1,682; 1,568; 1,611 | 1,610; 1,622; 1,607 | 1.00 | No |
| The host kept the cores waiting, s | 2.8; 0.6; 0.5 | 0.8; 2.4; 0.5 | 1.41 | No |

Joins' speed is computed from the rounded times of a join. Every answer was right: both trials passed their checks in all six runs.

The peak, the CPU for each update, a join alone and the whole run are within the old range, so the earlier 3 to 4% on the last two did not show again.
**At 35,000 a second beside joins, the newer code is slower:** p99 and a join by 9%, and renewal p99 by 54%, and two of its three runs had a second with a p99 above 150 ms, one of them on a quiet host.
The cause is not known, and three runs against 0.6.0 cannot tell whether it lies in the fixes, whose ratios above were 1.06, 1.06 and 1.19, or in the later changes.
