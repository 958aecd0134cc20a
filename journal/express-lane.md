# The express lane

**A statement on one row or lease takes a short way through the driver, and a pass's requests reach the transport as one command. The lane has no rules or state of its own.**

## The problem

Sessions took half of an update's CPU. A prototype with a state machine for each connection, driven from epoll, took their time outside the kernel from 98 to 36 µs with rustls. It had no admission,
keep-alives, warrants, cancels, time limits, statistics or memory account, and was a second implementation of seven shapes of statement.

## The shape

| Step | What the lane calls | The driver goes on with |
|---|---|---|
| Open | `begin`, `opens_at_once` | The first attempt, under the same `Retries`. Whatever was done can be done again |
| Run | `run_at_owner` or `run_point` | After an error, `Retries::restart` |
| Close | `ends_at_once` | `end`, with the output |
| Answer | `may_answer_at_once`, `write_only_row`, `write_tag` | `answer`, with the output |

Requests stay in `txn`'s futures. So no request is ever handed over unanswered, and late answers, refusals, identities and deadlocks need no new code.

- **A lone statement with nothing to commit skips the commit.** `txn::Session::is_blank` names every field of a transaction, so a new one cannot be forgotten. A lone read keeps no note of the lease that its owner has just checked.
- **Rare waits are built out of line** (`lg_types::seldom`), since `Box::pin` builds its future on the caller's stack.
- **A pass's requests are one command** (`mux/src/gather.rs`). An `Unlock` from another thread must not overtake the `Lock` that it undoes. So the requests leave at once if their thread queues anything else, a reply is dropped, or a session moves to a worker.

`leasegrid.express_steps` forces a hand-over before any step, and half of the generated stories set it.

## What it gained

A gateway that owned no tablet ran under callgrind, with 40 connections and 100 updates a second. These are plain release builds, and one run each. An update is 5.25 statements, with its share of the other traffic.

| For each update, on the sessions' thread | 0.5.0 | With the lane |
|---|--:|--:|
| Instructions | 156,000 | 152,000 |
| Misses of a 32 kB cache for code | 11,200 | 10,400 |
| Of one for data | 4,900 | 3,700 |
| Time outside the kernel over time in it, as two gateways of one cluster on a busy machine | 1.07 | 0.97 |

Then 0.5.0 and `73450cf1` took turns in [the main job](release-figures.md#before-060-against-050), saturated on an idle Zen 3 machine. Sessions and their spares took 182, 178 and 176 µs an update in 0.5.0,
and 168, 167 and 182 with the lane. The host was busy in that last run. That build has other changes too, and the one just before the lane was neither counted nor timed.
Earlier builds of this version had peaked 6 to 11% below 0.5.0 (`f9003223`: 53,900; 58,900; 52,300 against 57,700; 60,400; 62,500). No cause was found. These changes were not counted apart, since a build took nine minutes.

**So the prototype's gain is missed by far.** We expected the driver's nested futures to be most of the difference. They were about 14,000 instructions, of which the lane saves 4,000. These are 0.5.0's, grouped roughly by hand:

| Thousands of instructions an update | | In the prototype |
|---|--:|---|
| TLS, of which 7 are ciphers that real processors do faster | 25 | The same |
| The driver: its futures, its tests, and resetting attempts and transactions | 25 | None |
| Building, routing and decoding requests | 21 | Less: no channel, note in the map or warrant |
| Holders, footprints, leases and admission | 17 | None |
| Prefetching 150 lines at each of 9.5 polls | 16 | About a third of the lines |
| Writing the answer, with statistics and activity | 15 | Less: text and integers only, and no statistics |
| Reading the request, and binding | 13 | The same two types, unchecked |
| The crowd, tokio's readiness, and the futures around a connection | 15 | One loop |

The rest is evaluation. No function of ours has 2% of the time but the prefetching. The prototype was cheap because it did less in every row, and most of that is what a real lane must keep.

## Options that were only argued

| Option | Gain, of the time outside the kernel | Why not |
|---|--:|---|
| A state machine without futures, on the session's own state | 2 to 4% | It drops only the futures of `txn`, and needs a hand-over for each kind of unanswered request |
| Remembering the tests' verdict between statements | 2% | They are 3,500 instructions an update, and each new rule would have to reset it |
| A compact state of its own for one key, turned into a footprint and leases at a hand-over | 25 to 35% | It is a second implementation of lock, commit, acquire and release. While this lane was built, other work changed the commit under explicit leases, and the start and end of a transaction |
| A mailbox for replies | 2%, and as much of the core thread | Not tried. The replies' channels are 1% of the samples |
| Prefetching only the part of a future that its shape uses | 1 to 2% | Not tried |
| Our own TLS records | 6 to 8%, measured in the prototype | We keep rustls |

The compact state is the one large gain left here. With [a profile and LTO](paced-prefetch.md) an earlier build took 109,000 instructions and 2,400 calls, where a plain one has 3,450 calls.

## Several homes

One thread of sessions and its spare served 12,000 to 13,000 updates a second, however large their machine. Now a node has such a pair for every four cores, up to six. Each has its own crowd, runtime and copies of plans.
A connection stays where it was put, at the home with the fewest. Admission's probe waits in every line, so the longest counts. Under eight cores nothing changes.

These are from the same runs, with all connections at one node. The main job's own nodes have four cores each, so it gains nothing from this.

| Threads for sessions | Updates a second | p99, ms |
|---|--:|--:|
| One and its spare, in 0.5.0 | 13,300; 11,800; 13,100 | 110; 120; 111 |
| One and seven spares, in 0.5.0 | 23,000; 23,500; 23,900 | 65; 60; 59 |
| **Four pairs,** with the lane | 34,200; 35,100; 34,700 | 48; 46; 48 |

Six pairs were not timed. That limit is argued from the prototype, whose core thread fed 44,000 to 49,000 a second. A large node as an owner was not measured.
