# The run at full size

## The question

One machine shows by counts that work does not grow with a table's tablets and files. It cannot hold a terabyte, and its nodes share their cores. So two things need many machines:

1. Can a history of 100 tablets, 6,000 segments and 5 GB of shards a node be loaded in a few minutes, and does the cluster stay healthy?
2. Is the main job's p99 on it within 1.2 times that of the same machines without it, also beside 32 joins and a migration?

The answer is wanted for 200 nodes, which we can have once, for about half an hour. Fifty with the same amounts on each node are the rehearsal.

**The answer to the first is yes, and to the second no:** see [the run on 200](#the-run-on-200).

## The rehearsal

We had 50 nodes twice, for 16 and 12 minutes. The build was `6c18444e` with the changes below and with probes. The first hosts withheld a quarter of their time, and the floor peaked at 19,000 a second there.
On the second, **600 million rows loaded in 118 s,** and the job ran on them. [Its table](where-the-time-goes.md#on-a-history-with-50-machines) has the figures. That is the wanted count of tablets and segments, with 45% of the bytes.

## What gave way

| What we saw | Change | What it gained |
|---|---|---|
| A load is halved faster than balancing moves the pieces. On 16 local nodes, one owner had 737 tablets when the mean was 160 | An owner with 32 more than twice the mean hands over one half of each split | On 50 machines no owner had over 204, as the mean rose to 140 by up to 450 splits a second. No tablet was evicted |
| A dead owner's tablets all went to its group | Past 16 each, they go to all nodes in turn | Of 4,700, no node takes 120, in a test of the rules. On the machines, a killed node's 127 were open 0.25 s after the verdict |
| Each million rows was a statement. It read the same million, told every tablet of itself, and took a turn to commit | One statement for each node, which joins a series to that million | Not timed alone |
| One worker goes where most of its data lies, which is the same node for all loaders | `leasegrid.workers = 1` keeps it at home | Found by reading |
| A node wrote 10 to 15 segments a second, whether of 128 KiB or 1,400, and was idle for 60% of the time. Each of its three tasks took 200 to 300 ms for one, mostly in waiting for six stores | `load-tasks` 24 | From 2 million rows a second to 8.4, but on better hosts too |
| The job's audit, `WHERE version > 0`, read all the history: over 39 s for 30 million rows | Bounds leave a strict comparison's constant out | A whole run on 600 million takes 41 s, and 29 without them |
| A join of some 100,000 files took 12 s. We suspected the dealer, which planned 256 parts a round for 50 sites | A round has a deal for each site | Not timed alone. Of a quarter as many files, a join took 2.3 s, with other hosts and another plan |
| The join expected 135,000 of its 10.6 million shipments, since its sample had none of them. It sent 1.8 GB in place of 0.75 | [All admitted rows are then expected](bugs/recent_rows_are_underestimated.md) | Not run on many machines |

`load-tasks` is a setting, since only a stand-in's small segments need it. Three tasks with full segments [loaded 43 MB/s a node](../docs/scaling.md#how-fast-does-data-move), and more would take memory.

Options for the first row that were only argued: an owner that stops splitting while it is crowded can stop for good, since balancing goes by bytes and it may have few. Cutting a tablet into many pieces at once leaves them all on one node.

## What that left

- **A load tells every tablet of itself,** logs that twice, and repeats it every 5 s. Two hundred loads at 20,000 tablets make that up to 16 times the rehearsal's. It should tell only the tablets that its runs reach.
- **Thirty-two joins take over two minutes each,** and slow nodes make them begin again. Their start held updates up for seconds, or else the migration did: alone, that took 0.5 s, and the worst second's p99 was 444 ms.
- **Tablets grew by 780 during those joins,** and merged only when they ended. We did not look into that.
- **Renewals miss their 200 ms** in most runs, with or without the history.
- **No archive was followed.** It begins with a backup of all 670 GB, which needs an S3 service on some thirty machines. So try it last, or else follow one before the history only.

## The second rehearsal

Much has changed since the first, and none of it has run on separate machines. Fifty nodes are the fewest on which a join meets starved hosts as it does on 200. We ask:

1. Do [the gateway's confirmations](renewals-beside-ill-machines.md) keep renewals under 200 ms?
2. Is a join over the history still four times slower?
3. Was it the migration or the 32 joins that took updates' p99 to 2.1 s, and why?
4. Can an archive of the history be followed within minutes, with an S3 server spread over the nodes' own disks?
5. Do the steps for power loss and for `--route` work?

It took 20 minutes, on `a3a542b4` with overflow checks, at 12,500 updates a second. The hosts withheld 15 to 20% of their time, and the floor's p99 was 250 ms. No answer was wrong.

| | Updates' p50; p99, ms | Renewals' p99 | A join, s |
|---|--:|--:|--:|
| Without a history, twice | 82; 307 and 68; 330 | 154; 132 | 2.8; 2.5 |
| Two lose power | 60; 477 | **326** | 3.8 |
| With `--route` | 35; **5% failed** | **375** | 5.3 |
| On 600 million rows | 118; 885 | **297** | 9.3 |
| With `ADD COLUMN`, which took 5.9 s | 113; 2,769 | **358** | 22 |
| With 32 joins instead | **3,899**; 9,634 | **403** | 41 |

- **Both the joins and the migration hurt.** A join whose slowest owner was late asked every tablet for the time, and 32 did so at once. That is [gone](queued-shuffles.md), and large shuffles now take turns.
- **The history took 320 s,** half of it for the last few machines. So a load can now be interrupted and given again, which shares what is missing anew.
- **A routing pool suffers from a starved owner,** whose orders can use only its connections. We infer that, since the failures were all waits for a connection.
- **A backup of small segments is too many requests:** a GET and a PUT for each of 1.2 million files. SeaweedFS, with a gateway on each node, copied 6% in 150 s, and its one filer was the limit. Rounds went on meanwhile, with a lag of 3 s but for a restart of the server.

That rehearsal left one more question, for another ten minutes on 50 machines. Updates waited for seconds while machines were a quarter idle. Do they wait in [admission](admission-by-delay.md), and does a larger least window help?
One machine cannot say, since the cause seems to be hosts that withhold a machine's cores in spells. [It seems to, at the renewals' cost](admission-by-delay.md#a-larger-least-window-not-kept).

## The run on 200

It asked the two questions at the top, and whether the goals that [the earlier run](many-machines-again.md#the-main-job-on-50-and-200) missed are now met. It took 31 minutes, on a plain release build of `2ac152df`.
[The manual](../docs/scaling.md#how-fast-is-the-main-job) has the figures. **No answer was wrong, and every goal of speed was missed.**

Against that run, the peak rose from 0.64 of the floor's to 0.72, and the routed one from 0.36 to 1.05. Beside two power cuts, renewals' p99 fell from 422 ms to 326, and joins kept 31% and not 11.
At 100,000 a second, p99 went from 2.9 times the floor's to 38. That rate was 80% of this cluster's peak and 72% of the other's, and one machine was ill. These were other machines, so none of that is surely the code's doing.

| What we saw | What we know |
|---|---|
| The history has 973 GB, and not 1 TB | We reckoned with 183 bytes a row, and larger segments take 174 |
| Nodes made 36 million rows a second, and then up to 99 loads waited to commit | They commit in turn, at one or two a second. No owner had over 206 tablets |
| One node's load had not finished after 400 s, and began again | We did not record its error. It was the ill machine below. We interrupted it, and 28 others made its share in 16 s |
| That machine lost 54 to 63% of its time, from the routed peak to the end | It was set aside twice during the load, for its disk, and taken back. In two later runs 7 and 64 of its tablets were taken away, as it could not reach their stores, but it stayed `up` |
| The first run on the history served only 41,500 a second | 548 times a short lease or several ran out, nearly all at that node and one other. We infer that connections gathered in the lines for it. The first seconds also read cold rows, after a restart |
| `ADD COLUMN` took 12.5 s | Every tablet still logs it. Its gateway was also the leader, and starved, and lost the lead meanwhile. Afterwards some statements took 20 s, which we did not trace |
| Before it, 32 analysts and the archive cost little | Two joins ran, and 30 waited. From the tenth second, p99 was 220 to 550 ms |
| The archive's rounds took up to 40 s beside the job | The cause may be the S3 server or the ill owner. The backup began again after the migration, as documented |
| The job's audit and last join took about 40 s on the history | A count and sum of the history's keys did not finish in the 28 s that we had left for it |

**What we would do next.** Run on the history with the ill machine drained, which would separate the two. We stopped at the time that we had planned. Then set a machine aside when its tablets have to be taken away,
since [the replay](where-the-time-goes.md#setting-such-machines-aside-not-built) that rejected such verdicts looked only at spells. Then a migration that no tablet need log.

## The recipe

Take 200 nodes and 41 generators of four cores, with 10 GB of free disk on each node. Machines need `psql` and `curl`. Give each a release build, the floor, `scripts/many-machines`, and the secrets of `leasegrid init --ids 1-200 --hosts FIRST_HOST`.
Set that script's variables, and let all machines finish one row before any begins the next. Generators fail at once if the nodes are not there.

Below, `JOB` is `--rate 50000 --seconds 15 --skip-joins-alone`. The floor's rates are the sums over the generators, and its times their medians.

| Steps | Seconds |
|---|--:|
| `sample`; `floor-node`; `floor NAME RATE` at 50,000, 100,000 and 300,000, and at 450,000 with `--direct 1` | 70 |
| `stop`; `node`; `watch`; `job first JOB`, which loads the present rows | 110 |
| `job base1 --reuse JOB`, and twice more. The first also timed the joins alone | 140 |
| With `CONNECTIONS=32000`, `--analysts 0` and `--seconds 8`: `--saturate`, and `--route --rate 300000`. Then 100,000 a second for 10 s | 170 |
| `JOB` for 35 s. Cut the power of two nodes 30 s after its start | 75 |
| `stop`; `node --split-kib 1900 --segment-kib 1500 --load-tasks 24`; a job with `--reuse --history 5600000000` | 560 |
| `job on1 --reuse JOB`, and twice more | 270 |
| `archive follow --mib-per-second 1`; `JOB` for 45 s with `--analysts 32`, and 50 s after its start `sql 'ALTER TABLE bench_shipments ADD COLUMN note text'` | 170 |
| `census` | 20 |

**Sizes.** A row has 310 bytes of values and 174 of shards, so 5.8 billion would pass 1 TB. There is a segment for about each `segment-kib` × 2.9 rows, and the table gets
√(bytes of values × nodes ÷ (0.4 × `split-kib` × 1,024)) tablets. Once the file `watch` shows only a few slow loads, cancel them, and give the same `--history` again with the URLs of sound nodes.

The [probes](where-the-time-goes.md#method) make a table of any of these jobs.
