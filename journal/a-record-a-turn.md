# The owner's and the store's share of an update

## The roofline

An update of the main job, with its share of other traffic, is 4.25 requests to owners and 2.25 events that are saved. The floor,
a bare program that sends and syncs the same messages, does the whole job in 80 µs on these machines when they are quiet. The budget
below is argued from that. It allows about ten cache misses for a request and three for a shard, since a miss costs 120 ns here
([hot-path.md](hot-path.md)), and 500 journal writes a second at each of eight stores, at 100 µs each and 75,000 updates a second.

| Stage | Budget, µs | Calls and hand-offs in the budget | Share of all CPU | Which is, of 304 µs |
|---|--:|---|--:|--:|
| Tablet: decode, check, ledger, encode | 8 | None | 6.1% | 19 |
| Lock table | 3 | None | 1.8% | 5 |
| Log: code, batch, count answers | 3 | None | 2.5% | 8 |
| Store: fences, tail, frame | 5 | None | 3.1% | 9 |
| Journal: 1,000 bytes | 5 | 0.05 writes, and as many wake-ups each way | 4.5%, from 9% | 14, from 27 |

The shares are from call graphs of 2,874 samples of the saturated main job, with the changes below, each sample counted for the innermost
crate of ours. So they include the allocator and copies. Only the journal's has a figure from before, by the disk threads' time.

We had expected these stages to be 45% of an update. That was the core thread and the disk threads whole. Of the core thread, the transport
and its sockets are 17 of 39 points, and reading and storing rows 5. **The four crates and the journal were about a quarter, and are now 18%,
or 2.3 times their budget.** No function in them is over 0.6%, and the hot instructions are first touches of a tablet's state.

## How it was measured

The machine was shared, and an update cost 437 to 1,038 µs in separate runs, against 304 when it is quiet. So each change had a temporary switch,
and all eight nodes changed their switches together every 200 ms inside one run. Each figure is the median of 7 to 21 such phases. Counts are
sound. Times within 5% of each other are not different, and queues carry over from phase to phase, which blurs the rate most.

All figures are **for each saved answer**, over all nodes. "Save" is the time from a request's last step to its answer, and "confirm" the same
for one that writes nothing.

The main job, saturated, first run. Each change is by itself unless it says "and":

| | Records | Journal writes | Confirm requests | Core, µs | Disk, µs | Save, ms |
|---|--:|--:|--:|--:|--:|--:|
| As before | 0.95 | 0.086 | 0.53 | 97 | 22.5 | 14.1 |
| Shared records | **0.43** | 0.101 | 0.54 | 100 | 23.6 | 13.2 |
| The journal's thread | 0.94 | 0.152 | 0.50 | **91** | 24.9 | **11.3** |
| Both, and confirmations at once | 0.40 | 0.134 | 0.64 | 89 | 24.8 | 11.2 |
| And a timer for the spacing of appends | 0.43 | 0.131 | 0.69 | 92 | 23.4 | 10.1 |
| And stores gather for up to 0.5 ms | 0.41 | 0.114 | 0.66 | 91 | 23.6 | 11.1 |
| Or for 1.5 ms | 0.45 | **0.065** | 0.69 | 94 | **19.8** | 11.7 |
| And appends spaced by 2.1 ms, not 0.7 | 0.39 | 0.075 | 0.66 | 91 | 19.7 | 12.4 |

The second run, on a quieter machine. All rows have the journal's thread and the timer:

| | A second | Records | Append requests | Journal writes | Bytes | Core, µs | Disk, µs | Save, ms | Confirm, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Nothing more | 87,000 | 0.97 | 0.59 | 0.116 | 917 | 78 | 23.5 | 5.0 | 2.0 |
| Shared records, confirmations at once | 91,800 | 0.39 | 0.57 | 0.120 | 809 | 76 | 18.6 | 4.6 | **1.7** |
| **And stores gather** | 99,400 | 0.38 | 0.53 | **0.042** | 686 | 73 | **11.6** | 5.8 | 1.6 |
| And owners send in rounds | 92,300 | 0.27 | 0.34 | 0.041 | 608 | 74 | 12.3 | 5.9 | 1.7 |
| And awaited records hurry | 93,500 | 0.30 | 0.43 | 0.042 | 661 | 76 | 13.9 | 6.2 | 1.8 |
| With all waits of up to 3 ms | 91,100 | 0.28 | 0.37 | 0.029 | 532 | 74 | 10.5 | 7.5 | 1.7 |

With 64 pgbench clients a confirmation took 0.71 and 0.74 ms in phases where it waited, and 0.55 to 0.62 in the others. Nothing else moved there, nor with one client.

## What stands

**Events share a record until it leaves.** The log does the joining, since only it knows when a record is first sent: that is often later than the end of a
turn, and needs no callback into the tablets. Entries were always read end to end, so the stored format is unchanged. A checkpoint keeps its own record, because
trimming and `flushed` name the place just before it. An answer's authority is unharmed, since a record that a request joins has not been sent yet.
It makes 60% fewer records and 12% fewer bytes. We expected it to be the largest gain, and by itself it did not show in CPU: a record is cheap beside
the cache misses that each tablet costs a store in each request.

**The journal has a thread.** The same task as before runs on a blocking thread for good, where the real disk's calls run in place, so the simulator still runs the
same code. It takes 7% off the core thread and a fifth off a save, since the next write no longer waits for a turn. We expected it to save disk time too.
It cost some instead, because it wrote nearly twice as often. It is woken after the transport's turn, so that one write takes all of that turn's appends.

**A busy store gathers.** A write is three sleeps, for work, for the data and for the flush, and about 100 µs of CPU whether it has 4 or 16 KiB. So the next write starts
no sooner than the last one's bytes would take at 8 MiB a second, and at most 1.5 ms later, which the timer rounds up to 2. This gives up "no timer delays a commit",
at the peak only: about 1 ms there, for 40 to 50% of the disk's CPU. The measured build had 4 MiB. With 256 pgbench clients, at 2 to 3 MiB a second, that already cut writes by a third and changed the
rate by −2, −8 and +14% in three workloads, because a store that has once waited has a larger frame and waits again. So the rule holds on down to half its rate, and we doubled it.

**Confirmations do not wait for the one in flight.** That takes 15 to 20% off their time, for up to 45% more of them. On a longer round trip it should gain more.

## What lost

| Tried | Result |
|---|---|
| A busy owner sends to all stores in rounds ("Let a busy owner send its appends in rounds") | A third fewer records and requests, and no less CPU. They ride on writes to the socket that each turn makes anyway |
| A record that others wait for skips all spacing ("Send a record at once when others wait for its key") | Under zipf with 64 clients, saves took 2.38 ms with it and without. They wait for the disk, which eight stores share |
| A table of the highest token by key hash, to spare a fence's look back ("Spare most fence checks their look back") | 0.71% of samples against 0.62%, in two runs. Nearly half of it was the table's one cache miss, where the look back is sequential |
| Direct writes | 99 µs of CPU against 117 for 16 KiB, and 99 against 135 for 4 KiB, in a small program. That is under 1% of an update, and some file systems refuse them |
| Keeping the file open, or its pages cached | 149 and 113 µs against 135 for 4 KiB, and 117 and 115 against 117 for 16 KiB |

Argued, and not built:

- **Answering a release before it is saved.** After a failover the lease would be back for a full term, and its token would write again, though its client was told that it had
  ended. The answer would still need a confirmation, and the record is still written, so it would save time but no CPU.
- **Two journal writes in flight.** It would spare a commit the wait for the write before. But a gap in the frames could then be a power cut, and today it proves damage.
- **Outcomes in a queue, not a tree.** About 0.3%, but 10,000 waiters that finish late would each shift megabytes.
- **Passing an append to the journal without decoding it.** Its lists are already copied whole, and all decoding and encoding at a store is under 1%.
- **Fewer run-time invariants.** The only ones that search, in the lock table, are about 0.15%.

## All together

Two separate runs of the saturated main job in one minute gave 25,000 a second before and 37,300 after, at 560 and 458 µs each. Most of that is the machine:
the sessions' threads, which these changes do not touch, fell from 281 to 243 µs. Against them the core thread fell by 7% and the disk threads by 20%, so **an update is about
5% cheaper**. At that rate stores are near the doubled threshold, and gather only part of the time. We did not measure it at 75,000 a second.

## What is left

The gap to the budget is cache misses, a few in each of many places. It shrinks with fewer, longer turns, and with fewer tablets that are busy at once.
