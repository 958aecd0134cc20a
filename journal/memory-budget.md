# One budget for what clients hold

## The problem

Only the query engine's joins, groups and sorts reported their memory. With 256 MiB for queries, a running `array_agg`, or `repeat` over a
range of a 20 MB table, took a node past 4 GB, and the second ignored its timeout. Each transaction could hold 1 GiB, and nothing limited their sum.

## How to count

| Option | Outcome |
|---|---|
| Reservations by hand, wherever something grows | Argued only. That was the design that had failed: a list of places is never complete, as the hunt below shows |
| jemalloc's counters for each thread, read around each poll | Argued only. Free, but rows and frames are allocated on one thread and freed on another, so a shuffle of 5 GB would drift by gigabytes |
| A header with the account on every block | Argued only. Exact, but 16 bytes and a store for every allocation of the main job |
| An arena for each account | Argued only. There are at most 4,096, and thread caches mix them |
| **Sample by address** | Built. A block costs 16 KiB for each multiple of 16 KiB that lies in it, and only such a block has its account noted, in a table by address |

Sampling is exact to a grain for large blocks, and right on average for small ones: the crate's test fills accounts with both. Whether a block is sampled
follows from its address and size, which `dealloc` is also given, so an unsampled block pays two shifts and a comparison each way. A session's
counter is its own. The node's total hears of it in steps of 64 KiB, so a statement on one key touches nothing shared.

An allocator cannot fail politely, so it only counts. `check()` does the refusing, and the same call notices a cancel or a deadline. That joined two
problems: every place that can grow without end can also run without end. A refusal sticks until the next statement, because some callers
pass over errors, as constant folding and the vector kernels do.

## Whom to refuse

| Option | Outcome |
|---|---|
| Whoever allocates once the budget is spent | Argued only. One idle transaction would then stop every statement |
| Find the largest account and interrupt it | Argued only. It needs a registry, a way to wake an idle session, and a wait for its memory to come back |
| **At most three times what is free** | Built. This is the dynamic threshold of shared-buffer switches (Choudhury and Hahne). It needs no list, and room always remains |

A first draft tested that rule at every check. On paper it killed the wrong query: a join that sits on its half of the budget is the largest when
a runaway has taken a third. So only growth asks. And a session is charged for what it leaves in shared caches, so each new transaction starts by
accepting its holdings. What outlasts a transaction (prepared statements, held cursors, attached leases, settings) asks for the whole each time.

## The hunt

Eighty statements and crowds, on six lightly optimized nodes with a budget of 512 MiB and a timeout of 3 s. The figure is the largest node's anonymous
resident memory, and includes what the case before left behind. A node was killed at 2,000 MiB.

| Case | With the counting alone | Cause | After |
|---|--:|---|--:|
| One 40 MB column named 200 times | Killed | Arrow shares the bytes, and the exchange copies each | 560 MiB |
| 2,000 open cursors | 1,564, and killed after queues had grown | Frames are allocated by the transport's thread | 708 |
| Eight `COPY`s of empty fields | 1,353 | The first batch is cloned, in case it must be planned again | 743 |
| `to_char` with a pattern of 60 MB | 1,167, 5.1 s | No check in the call | 814, 2.1 s |
| `to_json` of 60 MB of control characters | 6.6 s | Six bytes for each, measured afterwards | 0.1 s |
| A column added with a default of 10 MB | 1.5 cores busy after the timeout | Every scan, and every compaction, would repeat it. Such a default is now written | Refused |
| 200,000 conditions joined by `AND` | Busy after the timeout | Each was compared with all before it | Stops |
| `EXPLAIN` with a constant of 50 MB | 6.5 s | It was escaped and printed | 0.0 s |
| 300 clients on six gateways read one 15 MB row | Killed | The owner's answers were nobody's. Once it fetched only a few at a time, every fetch seemed late and was hedged, and the stores reached 1,727 | 567 |
| 24 clients on six gateways commit 60 MB each | Killed | Commits waited at the owner | 1,385 |

Text can be far larger than its value: `char(10000000)` is stored without padding, `1e-16000` as one digit, and forty nested `ROW`s double their quotes
forty times. Writing cannot fail, so its size is estimated first.

Counting was not enough for the kernel's view. jemalloc keeps freed pages for ten seconds in each thread's arena, so runaways in a row added up:
987 MiB for a statement that was refused at 384. A thread now reads the resident size, purges when that is above the budget and has grown, and tells the
accounts how much the process has left. That last is the net under everything that is nobody's.

The better answer to `sum(length(repeat(…)))` is not a refusal, as PostgreSQL needs one value at a time. A part of an expression that passes 8 MiB now falls
back to whole rows, operators with costly calls work in slices, and a window passes results on as it makes them. So the running `array_agg` now stays near
230 MiB until its timeout: its output is quadratic on any system.

## Not done

A large commit is counted at its owner only once it has arrived and been decoded, so each link can add twice its message. That is most of the 1,385 MiB above.
The cost to the main job was argued and not measured.

Leases are charged at their gateway, and not at their owner. Ten sessions taking 500,000 explicit leases each brought a node to 1,328 MiB on a large machine,
where only the limit on the whole process would have stopped them. Charging the lock table needs its growth kept apart from the writes that a grant wakes.
