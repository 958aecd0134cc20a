# Renewals when packets are lost

A node sets an 8 ms retransmission timeout, which only Linux 6.15 and later allow. Elsewhere a lost packet with nothing behind it holds its
connection for 200 ms. A renewal crosses the gateway's connection twice, so at 1% loss its p99 lies just there. The stores' confirmations were
never the trouble, since an owner asks another store after 4 ms.

`--quick-retransmits false` leaves the timers as an older kernel has them. It is still this kernel's TCP; we had no older one.

## Two remedies, both built

Once a renewal is late, the gateway sends a copy. It either **follows** on the same connection, so that the receiver's acknowledgement shows the gap and
the sender retransmits at once, in either direction. Or it takes a **detour** through a member of the owner's group.

Renewal p99 in ms at 1% loss, from `lab run shuffle-flood --size 100000 --queue 5ms --seconds 8` on an idle 8-core virtual machine. Each figure is one run.

| | Idle | `COPY` | Joins | Export | Repair | Slowest of all | Main job at 1,000 a second |
|---|---|---|---|---|---|---|---|
| Neither | 33, 19 | 129, 86 | 175, 167 | 79, 124 | 40, 43 | 671, 291 | 194 |
| Follow | 14, 12 | 28, 32 | 151, 147 | 71, 69 | 115, 90 | 255, 648 | 199 |
| **Detour** | 9, 20, 25 | 27, 31, 29 | 55, 84, 47 | 37, 27, 31 | 32, 30, 32 | 199, 171, 117 | 31 |
| Both | 19 | 31 | 60 | 28 | 31 | 137 | |
| The 8 ms timeout, and the detour off | 9 | 23 | 38 | 14 | 20 | 102 | |

We had expected following to be enough. It is on a quiet connection, and no help on a busy one. We infer that stalls there come when a retransmission
is itself lost, or when the window is full, and then the follower cannot leave either. The detour does not care why a connection is stuck. It also carries
renewals through the first 2 s of a cut link. It adds a timer to a renewal, and nothing to an idle connection. Following was removed.

Following every small write with a filler, in the transport, would also help other requests. It needs a timer and a system call after each
last write, beats included, and the table suggests that it would not help under load. We did not build it.

## What is not settled

At 100 Mbit/s with a 10 ms round trip and a 50 ms queue (`--size 5000`), the detour gave 60, **569**, 66, 60 and 112. Following gave 63, **268**, 58, 64 and 127,
and neither gave 63, 78, 68, 149 and 108. The miss is in a five-second `COPY`, whose client overfills the queue in front of its node, which the renewing
clients' own connections share. We suspect those, but have not shown it. A later build, whose budget had changed too, gave 54, 75, 65, 59 and 101 there; with the
8 ms timeout it gave 51, 79, 55, 53 and 96. One earlier run with 20,000 rows failed its `COPY` with `40003`.
