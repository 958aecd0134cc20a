# The archive at 200 nodes

## The problem

A study made up a day of 200 nodes' rounds. Each owner wrote a file for each changed table every 3 s, all in one folder, and ext4 refused a name after 9.1 million: 38 hours.
A restore of a one-row table read every round twice (57,607 GETs), took 580 MiB on its node, and failed with `53200` on a small one. One unanswered request ended it after 120 s.

## Requests

The library's retries could not be set right: it repeats no 400 and no conditional PUT, and has one timeout for all sizes. Retries around its calls would have restarted a whole listing, and it hides statuses.
So `resend.rs` sits beneath it, where each page and each body is one request.

At 1% of requests hanging, 87% of the rounds of 200 nodes meet a hang, and 2% meet two in a row. Amazon's advice, 2 s and then double, would make the second case 6 s on top of the period's 3.
So the first silence is 1 s, and grows by half. A server that is always slower would then get each request several times, so the allowance follows twice the slowest recent answer.
We did not send a second copy beside the first: a GET's size is unknown, and a slow link would carry everything twice.

The first form ran its timers in the caller's future. A stream that reads ahead leaves those unpolled for minutes, which counted as the server's silence. All tries now run on the archive's own threads.

| `long/archive_outlasts_a_faulty_s3.py`, six nodes, a busy machine | Faults | Greatest lag |
|---|--:|--:|
| 1% | 31 in 3,795 requests | 3.4 s |
| 10% | 439 in 4,238 | 5.2 s |

## Files

| Option | For a small table and a week | |
|---|---|---|
| Only folders by the hour | 201,600 rounds to read | Too slow |
| Folds that only list the rounds' sections | 170 folds, but still 201,600 sections if a sequence or a heartbeat changes in each round | Too slow |
| Folds that merge all changes | Few files | Stores the main job's changes three times, and sorts them all the time |
| Only folds of hours | Up to 2,400 rounds at the two ends | Too slow |
| **Folds of minutes and hours, which merge only storages that changed little** | Below | Chosen |

These are argued, and only the last was built. A round that named all 200 nodes' sections of ten tables would be 260 kB of JSON, so more than eight become a list.
A fold of a large table only names those lists, and reads nothing.

`long/week_of_rounds.py` makes up the rounds, has `follow` fold them, and restores to a date. The mock adds 30 ms to each request. These are single runs at a load near 100, so trust the counts.

| Rounds | GETs | Listings | Time | Growth of any node's peak |
|--:|--:|--:|--:|--:|
| 5,005 | 634 | 34 | 3.9 s | 6 MiB |
| 202,966 | 1,659 | 44 | 5.9 s | 13 MiB |
| 202,334 | 1,372 | 44 | 5.5 s | 8 MiB |

In the last run the command itself took 42 MiB. Folding a week took three GETs a round, and wrote 57 MB.

Two commands that race for a round must meet at one name, also while `finalize` spreads. So the folder follows from the previous round's version, and not from the writer's.
An older program sees no `hours/`, and would take the archive for shorter, and its tokens for lower. So each chain's first new round stays where that program looks, and is refused.

A round still names every storage of the catalog, so its size grows with the tables.

## Going on after a failure

A restore fills storage that no catalog names, which a sweep destroys once its session's guard is gone. Checking afterwards that the storage is still there would race with a sweep that has already chosen it.
So a row in the guards' own range keeps it. A sweep reads those rows under the lease that it takes anyway.

The row changes in the commit that adds the rows, and names the try that may write. Otherwise a frozen node could wake and lay old rows over newer ones, or destroy what its successor has finished.
Changes are sorted anew by each try, since their batches depend on the folds and the nodes. Laying them again in order is harmless.

`verify` notes its place in the archive, and not on its machine, which may be a container. The note counts for a day, since a check that skips old reads says less.

## On a real S3 server

The tests back up, verify, prune and restore on SeaweedFS, but follow only into a directory or the mock. So `follow` was run once against SeaweedFS 4.18, across four leaps of the clock, and made two folds.
Two tables came back right at each of four moments. `verify`, also on the nodes, and `prune` worked. Object Lock has met only the mock.
