# What is left on the core thread

## The problem

A plain build took 350 µs an update, and an earlier one was published with 313. We feared that something had eaten [the express lane](express-lane.md)'s gain.

**Nothing had.** The 313 µs were on a tenth of the rows, and the lane as built [never had the prototype's gain](express-lane.md#what-it-gained). The statements do stay in it:
it has 29% of the samples of the sessions' threads, and the general driver's stages under 2%.

## The profile

This is `a3a542b4`, optimized but with overflow checks, saturated without joins on loopback, with a million rows. The machine was busy, so only shares count. They are from 2,900 call graphs of two core threads.

| Of the core thread | % |
|---|--:|
| Writing to peers, of which `send` is 16 | 18 |
| Reading from them, of which `recvmsg` is 5 | 10 |
| Requests' steps, of which rows are 7, and cold rows 4 | 19 |
| What follows a save or a confirmation | 7 |
| The log's writer, and its answers | 7 |
| Handing replies to sessions | 2 |
| Waiting for events | 6 |
| Over all of these: copies; the allocator; clocks | 6; 5; 1.5 |

No function of ours has 2%. The hottest instructions of those that we looked at are few in each, as first touches of some data would be.

## What was changed

| Change | What it removes, by that profile |
|---|---|
| A block of up to 14 KiB grows by allocating, copying and freeing. jemalloc's `realloc` has no quick path, and looks the block up in a tree | At most 0.6% of the core thread, 0.5% of the sessions', and 4% of the journal's |
| A journal's spare files are filled from one buffer of zeros, not from a new MiB each | 0.6% of the core thread, in stalls, while the journal grows. That is just when a load begins |

## The timing showed no gain

We also tried one codegen unit for every crate but the four largest, hoping for [most of its 2 to 11%](shipped-build.md#optimizing-the-plain-build-too-not-kept) without the long build.
The commit "Try one codegen unit for all but the four largest crates" has it.

Plain builds took turns in the 1 Gbit/s lab on a 32-core EPYC (Zen 3), with 10 million shipments and 3,072 connections. The later had that setting, the two changes above, and cheaper joins. This is saturated, without joins.

| | `a3a542b4` | With all of them |
|---|--:|--:|
| Updates a second | 46,800; 62,200; 64,700 | 53,700; 63,100; 64,500 |
| The nodes' CPU for each, µs | 404; 333; 313 | 373; 328; 321 |
| The host kept the cores waiting, s of the whole run | 75; 35; 1 | 152; 2; 2 |

**The two cannot be told apart,** so the setting was not kept. The two small changes rest on the profile alone, and are far below what such runs can show.
At that peak the sessions' threads are as full as the core threads, 7.9 of 8 each, and the generator has 7. So a gain on the core thread alone may not raise it.

## Only argued

| Option | At most | Why not |
|---|--:|---|
| Our own TLS records between nodes | 4% | We keep rustls |
| Fewer copies of an append. It has seven before the kernel's | 1% | Only two could go without a new interface to the transport |
| A lower least ration for bulk during a backlog | 5%, then | Joins would pay, and [all such settings lie on one curve](one-busy-node.md) |
