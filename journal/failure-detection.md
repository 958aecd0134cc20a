# Failure detection

A killed owner's keys must be writable in 0.5 s and a paused one's in 1 s, also when it leads Raft. A loaded machine
must cause no false takeover, and an idle node may use 0.5% of a core. These pull against each other.

## Who watches

Heartbeats to the leader would be 8,000 messages a second at 1,000 nodes, and a node cut off from the leader alone would
lose its tablets for nothing. Watching by the whole group is 14 messages a beat. We use three witnesses. This was argued;
only the three were measured: 0.22% of a core for the median node of 1,000, before the SQL layer was added.

A witness leaves a call waiting at the node instead of sending pings on its own timer. A dead process then breaks the
call at once, and the call needs both directions, so a one-way cut shows too.

## What the simulated tests found

The first version beat every 160 ms, accused after 600 ms, and gave the leader's probe 120 ms.

| Test | Result | Cause | Change |
|---|---|---|---|
| A leader that can send but not hear | 895 ms to a new owner | We had counted from the last answer. A deaf node still answers the call that it holds, up to a beat *after* the cut, and its heartbeats keep followers loyal. | Beat 125 ms, silence 510 ms, probe 100 ms. A leader without a majority's answers falls silent. |
| 450 ms stalls, with broken connections | False takeovers | One broken connection made a witness accuse early, which started the probe's clock. When a second witness agreed, the probe had already "timed out". | A broken connection asks for a probe but is no evidence. The clock starts when two agree. |
| A killed owner | 55 ms, where 50 was expected | The witness dialled again before telling the leader, which then dialled too. | The same change: the leader hears at the first break. |

## What 1,000 real processes found

The first cold start of 1,000 nodes took 4.4 s but went through four leaders, and two of them were declared down. Every
joiner dialled each new leader, and so did `status`; our reading is that the TLS handshakes kept the leader's one thread
from its heartbeats. Joiners now go through their seeds, and `status` spaces its dials out.

## What 200 overloaded processes found

With 200 nodes splitting tablets on a machine at a load average of 70 to 125, leadership changed 27 times in 45 s,
though only one node was declared down. Our first guess was that slow fsyncs held up the answers to heartbeats. A
simulated test with 600 ms syncs did not reproduce it, and openraft's source shows that heartbeats do not wait for the
disk. The next suspect was our cure for the deaf leader: openraft's setting silences a leader for a fixed period once a
majority's answers are 200 ms late. A leader now falls silent only while it hears nobody at all, and resumes at the
next word from any neighbour.

The next run met a load average above 200, and control answered nothing for 20 s at a time. openraft commits only while
a majority has answered within the leader's lease, and we had made that lease 200 ms so that a killed leader would be
replaced quickly. One setting served two ends. The lease is now 5 s, ballots override it, and the pre-vote is our own. A
simulated test commits and elects over round trips of 300 ms, and a killed leader no longer costs a lease: the slowest
update across its death had been 247 to 364 ms. With 600 ms syncs, rival candidates then kept overtaking each other
for over 8 s, so a voter now gives a candidate three of its own recent write times.

## Partial partitions

We looked for a voting rule that always picks the right side of a partial partition, and found none. If nodes 1 and 2
are cut from 3, 4 and 5, and all reach the leader, convicting the first to be accused can leave five nodes and no
writes. So control never convicts a node that answers it if that would leave fewer than six, and the general remedy
comes from the other end: an owner that cannot save reports the tablet as stalled, and it moves to a random member of
the group until it lands on one that can.

That left a gateway that is cut off from one owner alone, whose requests failed after 20 s. Moving the tablet would
only trade one gateway's trouble for another's, and a detour inside the transport would hide cuts from the witnesses. So
the gateway names a member of the owner's group to pass requests on. Requests were already safe to repeat and to delay.
Only this was built. Its test first failed because a request held in the cut link arrived after the healing, and took a
lease for a transaction that was over. That costs one term, as it always has.

## A takeover that took 1.6 s

A paused owner was twice replaced after 1.6 s instead of 0.6. A node that has found the leader through another voter
kept that route for the whole reign, and a request that gets no answer is sent another way after one second. A simulated
test with such a route through the paused node shows that delay, and the route is now dropped when the map shows the node
down. Both slow takeovers came after other nodes had been killed, but their logs were not kept, so this cause is inferred. Our first
test only changed the leader, and passed without the fix.

## Evictions on a starved machine

Two ten-minute runs of an overloaded main job, on cores shared with builds and with real-time processes, declared no node
down. But control took tablets from their owners 24 and 10 times, because their saves had stalled for over a second. Renewals
had a p99 of 2.6 and 1.3 s, and healthy holders lost leases. In the second run all ten fell in one minute, in which several
other clusters started on the same disk. Six minutes at saturation on a quiet machine had none. An eviction cannot help when
every owner stalls alike. Control now waits [when several owners stall](slow-or-dead.md), or [when the stores wait for their disks](bugs/shared_disk_stall_ends_transactions.md).
