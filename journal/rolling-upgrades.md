# Rolling upgrades

## The problem

Up to 0.3.0, nodes with different protocol numbers refused each other, so every upgrade stopped the whole cluster, and none could be undone. The
numbers were constants in over a dozen files. Nothing said which changes needed one, and postcard does not describe itself, so a forgotten one shows as a malformed message.

## The design

One number, the *active version*, lives in the map. A release speaks a range of two. Every node writes only the active version, and
`finalize` raises it in one delta. CockroachDB's cluster version and Kafka's metadata version work alike.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is versioned | The whole cluster | Each connection, by negotiation | A log is read by whoever takes it over, perhaps after a rollback. So no pair of nodes can decide what is safe |
| Who raises it | An operator | The leader, once all are upgraded | The last restart would end the chance to go back, just when the new release first has all the load |
| Where releases are kept | A new collection at the map's end | A field of `NodeInfo` | That type is inside every old delta. Appending needs only two zeros behind an old snapshot |
| What marks a disk | The header of `copies/map` | A file of its own | Every node saves that copy within 200 ms already, and reads it first |
| When a log changes format | With its next epoch | At once | Entries of one turn are joined under one header, so a change in mid-log could put two forms under one number |
| `finalize` with a node down | Refused | Allowed if it last ran the new release | That would be safe, but a node that is down may be halfway through a rollback, and would be locked out |
| Exit code of an outdated program | 1 | One that systemd does not restart | Installing the right program is then enough |

**Three doors keep an older program out.** Its own disk stops it first. With an old or empty disk, the greeting of any node does. Both can be
late, since nodes hear of `finalize` at different times, so only the third is needed for safety: the leader checks a joining node's release against the map that it
is about to change. With that check taken out, the test that races a rollback against `finalize` fails. A cold start could also elect an
outdated program before any node has seen the last delta, so a new leader checks itself too. No test is known to reach that case.

**The greeting needed three numbers, not two.** The first rule was that the ranges overlap. That lets the release after next (5 to 6) talk to a cluster that is
still at 4. The second was that each side speaks what the other writes. That locks out a node with an empty disk, which assumes 4, while the
others go from 5 to 6. So a greeting has the range and the latest active version that the node has heard of, and both sides judge by the higher.
The bytes lie where 0.3.0 sent zeros, so it is recognised without code to decode it.

**A whole map inside a delta** (`accept-loss` writes one) has bytes after it, so zeros cannot be appended. Its old tag keeps the old form, and the new form has a new tag.

## Testing it before there is a version 5

| Option | Outcome |
|---|---|
| A cargo feature in `lg-types` | Not built. It would compile every crate twice, and one simulator process could not hold both releases |
| A patch that makes a version 5 | Not built, for the same reasons, and it would rot |
| A made-up version in the ordinary code, chosen at run time | Chosen. It costs about 25 lines in the product. The feature `rehearsal` only sets a flag in `main`, so the second build takes about 30 s |

The price is that the two programs share their source. The older one does refuse the newer one's log and does not serve its message, as the planted bugs show. But a change
that a developer forgets to put under a version is not caught until the last release's real program is run beside the new one.

## Results

**Processes.** Eight nodes ran `bench main-job` at 300 updates a second for 170 s, on a machine that was busy with other work. They were rolled forward, back and forward, finalized, and
restarted once more: 32 restarts, about 18 s a round. No answer was wrong, and no healthy holder lost a lease. Of 50,719 updates, 2 failed. Every error was a broken connection (503 of them).
Leases that were attached to a restarting node's own connections ended with those, as at any restart. The test in CI also holds 100 detached leases throughout.

**0.3.0.** By hand: a 0.4.0 node that was started in a running 0.3.0 cluster waited and said why. None of its files changed, and 0.3.0 then started on that disk again.
The 0.3.0 nodes log each of its dials, as "protocol version 1028": about 60 lines a second among the six.

**The simulator.** Seeds 1,000 to 2,199 of `--ordeal upgrade` pass, with 54,000 faults, and 447 of them end finalized. The simulated operator had two faults of its own first:

- In 1 seed of 460, it stopped between a node's handover and its restart. A real process always exits after a handover.
- In 7 of 2,000, a cold start followed `finalize` while some voter had the older program. That program was refused, and the others waited for it and said why. But the
  operator looked for the active version only in running nodes' maps, of which a cold start has none, and so never installed the newer one.

| Planted bug | Seeds of 100 that failed |
|---|--:|
| Write the new format before `finalize` | 12 |
| Finalize beside an older node | 20 |
| Lose the rows that a log in the new format begins with | 31 |

The first is caught only by seeds that end with older nodes, since the upgrade's end heals it. That is why a third of them stop halfway.

## The archive of version 3

Its undecided transactions came out committed on one start and aborted on the next, and 0.3.0 itself aborted those of later tries. The first guess was that the busy machine had not saved the prepares, but a longer wait
did not help. The paused node leaves each prepare on five stores, and since version 3 recovery may drop such a record, as nobody was told of it. So for that archive the test demands
only that each is all or nothing. A committed transaction with a hub is in the log beside them.
