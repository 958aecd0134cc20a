# Cheaper calls

The core thread limits the main job, and every message passes through it twice. We suspected the hand-off: a channel send and a
512-byte vector for each message, a copy and a oneshot for each reply, and a wake-up for the first reply of each turn.

A profile with callers, of two saturated nodes (1,167 samples, so each figure is good to about a point), said otherwise.

| Of the core thread | Share |
|---|--:|
| The kernel's part of socket writes | 19% |
| Of socket reads | 6% |
| TLS and its copies, both ways | 8% |
| The transport's own code, channels and oneshots (from flat profiles) | 5 to 8% |
| Waking a caller's thread | 0.5% |

So a write costs more than everything that is done for the messages in it. In the example below, a call took 4 µs of core threads with
64 callers a node and 25 µs with 4. The larger lever is the number of writes, which the length of a turn decides.

## What was tried

The `calls` example of the commit "Try cheaper calls and cold lookups behind switches" has three nodes, with callers on threads of their own,
and messages of 60 bytes. It changes a switch every 50 ms and gives the median of 40 periods. The machine was overloaded. The figures
are the change in CPU time for a call, in three runs: 64 callers a node twice, then 32.

| Change alone | Core threads | Callers' threads | Kept |
|---|---|---|---|
| `send` for a single TLS record, in place of `writev` | −3, −6, −3% | −6, −4, +1% | Yes |
| Encode on the stack, and keep up to 96 bytes in the command itself | −1, −10, −9% | −10, −9, −4% | Yes |
| Keep a reply of up to 96 bytes in its oneshot | +10, −1, −3% | −4, −6, +1% | Yes: it is within the noise, but shares the type |
| All three | −9, −12, −11% | −13, −12, −10% | |

The first change cannot touch the callers, so its column shows the noise. A short call now makes one allocation, its oneshot, where it made
four. A message of up to 512 bytes gets a vector of its own size, and a longer one starts at 4 KiB. The run compares allocation only: both sides
had the larger command. The gain in the main job was not measured. From the shares above it should be 1 to 2% of the core thread.

## Only argued

- **One buffer under a lock, swapped each turn.** It would end all allocations. But queries' threads have a low priority, and one that lost its
  processor inside the lock would stop the core thread.
- **A queue of its own for replies made on the core thread.** Their order against other threads' replies is promised, and the store's journal relies on it.
- **Waking callers once a turn.** It could save at most the 0.5% above, and would delay the first reply.
- **rustls's unbuffered interface.** It would save three copies of each byte read, and an allocation for each record: perhaps 2 to 3% of the core thread.
  It was [tried later](turns-and-wake-ups.md), and gained nothing.
