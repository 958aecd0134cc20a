# Turns and wake-ups

## The problem

The core thread took 150 to 185 µs of each update, and at 50,000 a second on 8 nodes may take about 90. At 2,000 a second the nodes kept seven cores busy.
We suspected the shape: a command, a channel, a wake-up and several copies for each call, and naps and seats on top.

**We did not halve it.** The transport's own code is a tenth of that thread, and no other layout that we tried beat the present one.

## Where the threads' time goes

Eight nodes in the 1 Gbit/s lab, on 32 otherwise idle AMD EPYC cores, with 2 million shipments. These are shares from `perf` with frame pointers, after the changes below.

| Share in % | Core thread, 40,000 a second | Core thread, 2,000 | Sessions, 40,000 |
|---|--:|--:|--:|
| `send`, in which the kernel also runs the router and the receiver's TCP | 20 | 39 | 32 |
| `recv` | 6 | 11 | 5 |
| TLS, with its copies | 9 | 10 | 7 |
| `mux` | 11 | 8 | 2 |
| tokio, without its system calls | 7 | 12 | 6 |
| Tablets, rows, leases and the log | 42 | 11 | |
| SQL, values and transactions | | | 31 |

- **Handing a reply to its caller** is 1.5% of the core thread, and the command channel about 2%. That bounds what a call without allocation or channel could gain.
- **The kernel's part is paid by the turn.** At 40,000 a second a turn takes 0.64 ms and writes to all seven peers. Turns shrink until the thread is full, so 100% busy does not mean at its limit.
- **Light load has no batches.** An update is then 46 sends and 83 context switches with the generator's, mostly for its records' shards, and a send to a sleeping thread takes 18 µs. Three cores need fewer messages, which the transport cannot give.

## What was changed

Instructions for one call, at both ends together, from `valgrind --tool=cachegrind`. Two transports share a thread and talk over loopback, with the `quick` profile at `opt-level = 3`.
Each row adds one change to the row above. The kernel is not counted.

| Calls in flight, of how many bytes | 1 of 60 | 16 of 60 | 8 of 1,500 | Kept |
|---|--:|--:|--:|---|
| Before | 53,900 | 9,800 | 27,000 | |
| A turn polls only the inputs that have news | 49,000 | 9,640 | 26,400 | Yes |
| A small message is framed as it is queued | 48,000 | 8,620 | 27,100 | Yes: most are small, and longer ones pay one more copy |
| rustls's unbuffered interface (`11ad9566`) | 47,000 | 8,560 | 28,600 | No |

The unbuffered interface still allocates and copies for each record, and copies once more to write. Calls of 400 kB took 0.83 to 0.92 s of user time with it, against 0.63 to 0.76.
Reading the clock only when a command has come saved nothing, since the turn must then read it itself.

**One wake-up for a batch** (`threads/src/doorbell.rs`). A stage of sessions wakes the core thread at its end, and a turn wakes the sessions before it writes. It takes over the naps' job without a timer.

## Naps, seats and layouts

One run of 3 to 5 s a cell, on the machine above, with 3,072 connections, or 1,024 at 2,000 a second. The cluster restarted between rows.
Runs of one build differ by about 6%, and by up to a core at 2,000 a second. The generator's eight threads were 90% busy at the best peaks.

| | Peak a second; µs each | 40,000 a second: p50 in ms; cores | 35,000 beside joins: p50; a join in s | 2,000 a second: p50; cores |
|---|--:|--:|--:|--:|
| Before (`a003269d`), with naps and a seat | 51,700; 406 | 20.6; 17.9 | 27.1; 1.35 | 7.2; 7.0 |
| After, with both | 48,800; 434 | 20.7; 18.1 | 26.4; 1.36 | 7.2; 7.2 |
| Naps only | 55,000; 378 | 18.2; 17.3 | 23.9; 1.27 | 7.1; 7.0 |
| A seat only | 54,300; 406 | 18.2; 18.3 | 23.6; 1.38 | 6.2; 7.3 |
| **Neither** | 54,900; 393 | 17.5; 18.1 | 23.3; 1.29 | 6.3; 7.5 |
| Neither, and a wake-up for each call or reply | 51,600; 410 | 19.7; 19.1 | | 5.9; 6.6 |
| Sessions on the core thread until over six are in line (`1366763d`) | 47,900; 415 | 23.6; 17.8 | | 5.9; 6.3 |
| A thread that sends to peers (`1366763d`) | 45,500; 454 | 25.5; 20.0 | | 7.2; 7.7 |
| One thread a node | 29,400; 334 | | | 6.0; 6.2 |

p99 at 40,000 a second was between 49 and 307 ms, with no pattern. Such short runs say nothing of it. The first two rows show that the saved instructions are lost in the noise.

- **Seats are removed.** They won no column, and cost 150 lines and lock files that containers could not share. [Others](long-runs.md#seats-a-third-time) came later.
- **Naps remain only where a node has one core at most.** With four cores they save under one of 18, and add about 1 ms. The crowded case was not timed again, and rests on [older runs](hot-path.md).
- **Sessions that begin on the core thread** save up to a core at light load. But that thread then watches the clients' sockets, so under load each statement also waits for its turn.
- **A thread that sends** frees one core of the core threads' eight, and uses over two. It is a fifth busy thread for four cores, and queued as long as it ran. It might win where a node has cores to spare, which we did not try.

## Only argued

- **Sessions that write to peers themselves.** At light load this saves the same wake-ups as one thread a node, so that row bounds it. Under load it would double the writes.
- **Replies that skip the command channel on the core thread.** Their order against other threads' replies is promised. They could skip it only while it is empty, which under load it seldom is.
- **Longer turns.** They would save up to a quarter of the core thread, but an update waits for about 14 of them.

## Wrong guesses

- We expected the hand-off between threads to be most of the transport's cost, though [an earlier entry](cheaper-calls.md) had found otherwise.
- That entry expected 2 to 3% from the unbuffered interface. It counted the copies that go, and not those that come.

## Longer turns, timed

The commit "Try resting the core thread until its turn has lasted a millisecond" sleeps out the rest of a short turn. These are ranges of three runs at full size in the lab, on an idle 32-core Zen 3 machine,
with the least length of a turn changed each second.

| Least turn, ms | 20,000 a second: core threads' cores; p50 in ms | 35,000 beside joins: the same; cores of the joins' and other threads | Saturated: thousands a second; cores |
|--:|--:|--:|--:|
| None | 7.5–7.8; 10–12 | 7.6–7.7; 22–23; 4.1–4.8 | 53–61; 7.4–7.8 |
| 0.7 | 4.5–5.0; 15–16 | 6.4–6.7; 23–25; 3.2–3.8 | |
| 1 | 3.9–4.4; 17–19 | 6.1–6.2; 26; 3.4–3.8 | 50–55; 6.2–6.4 |
| 1.4 | | 5.0–5.4; 26–28; 2.0–2.9 | |

So it does halve that thread at a third of the peak, for 7 ms. At 2,000 a second, 0.2 ms saved 0.7 cores and added 1 ms. We hoped that joins would take the cores that it frees. **They got fewer,** probably because
their bytes and grants move by the turn. It was not kept.

**TCP's own acknowledgements.** A write of more than one segment is acknowledged at once, inside the sender's call if the peer is on the same machine. In a small program a message of 6,000 bytes took
10 µs and drew one such packet, and one of 500 bytes took 7 µs and drew none. Neither `TCP_QUICKACK`, `TCP_WINDOW_CLAMP`, a fixed or shrunken `SO_RCVBUF`, nor writing before reading stopped them.
