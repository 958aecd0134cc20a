# The cluster's time is not the date

## The problem

The hybrid clock was the highest of the node's date and everything it had heard. Order never depended on that, so we wrote
"assumes nothing about clocks". But a maximum has no way back. One node that ran for two seconds with its date two years ahead
moved every clock and every saved ceiling there, for good:

- `pg_xact_status` forgot every transaction, since each was now over a day old.
- Backups no longer restored, since a new cluster refused to lift its clock by more than a year.
- At 80 years, values passed 2^63. Tokens went negative, and "read the latest" was a read at 2^63 - 1, which no longer saw new
  writes. A flush used the same bound, and so dropped them.

Looking for more of the kind, we found three. A date before 1975 failed the check of the cluster's own certificates. The transport
took a step of the date for time spent in a queue. And `pg_xact_status` judged an id's age *before* it asked for the row, so a node
whose clock was behind that of the node which had swept the row would call a committed transaction aborted.

## Options

Only the last was built. The rest were argued.

| Option | Why not, or why |
|---|---|
| Refuse readings too far ahead of one's own date, and stop a node that is off | The node that is right refuses the cluster just as well. Safety needs every reading to be passed, so a refusal must fail the request, and a wrong clock costs availability |
| Follow the median of the dates | Right for a few wrong nodes. But all nodes of a local cluster share one date, and so do machines behind one bad time server. A cold start cannot tell a wrong date from a long outage |
| A purely logical clock | Nothing to get wrong. But the lead of a ceiling, the lag of a floor and the life of a transaction's status are all spans of time. Unrelated commits would lose their order, and a restore could not pass the tokens issued after its backup |
| The leader advances the time through Raft | Durable and simple, but an idle cluster then writes and spreads a delta every few seconds, and the leader's clock is still one clock |
| **Count the time that the cluster runs, and let neighbours check each other** | The date is read once, at the founding. No later date, on any number of nodes, does anything |

## The details that took thought

- **The monotonic clock can be wrong too**, as in a virtual machine that resumes. So it carries the pace for only 2.5 s, and a
  round of six neighbours every 2 s renews that. This is three calls a second on links that witnesses keep open, beside their ten.
- **Third highest, not median.** On a ring, medians let two arcs keep different times for ever: each node at the border has a majority on
  its own side. The third highest of seven lets the higher arc spread, and still ignores two fast nodes.
- **A sample is an interval**, from asking to answer. Taking its value as it stands would lose a trip's time in each round.
- **Leaps must not add up.** A takeover leaps 1 s and a restart 3 s. If the pace followed, a thousand restarts would gain an hour. If it
  never followed, a restore would leave the clocks counting readings for years. So it follows what is more than 4 s ahead.
- **A node that has a map has the time.** It asks whoever gives it the map, so no other layer needs a state of "no time yet".
- **A restore adds the backup's age**, by the dates where the two commands run, because the old cluster went on issuing tokens. A wrong date
  there can waste five years of tokens at most.
- **Past 2^63 there is no repair in place**: tokens cannot both rise and be positive. Reads and flushes now use all 64 bits, so no more is
  lost, and the way out is a restore that is told to let tokens fall. We checked this on clusters that 0.1.0 had run 2 and 80 years ahead.

## What is not exact

Tokens and versions rest on saved ceilings. A gateway's own ids, for requests, transactions and keyless rows, rest on a margin: a new run starts 3 s
past the cluster's pace, and 0.1 s past its peer's clock. Before, they rested on the date. An id that is too low gets `40003`. To be taken for an
earlier request it would have to equal, to the microsecond, one of the last few that the old run sent to that tablet.

The exact way is a block of ids reserved through Raft at each join. It stops a gateway that outlasts its block while control is down, and
ids would no longer order by age, which deadlock detection and the sweep of statuses use. We did not build it.

The margin had a price. For 3 s after a node started, clocks only counted their readings, so unrelated commits could be ordered either way.
Leaps are now [shared, and worked off at half speed](bugs/later_commit_seen_first.md).

## Why the simulator missed it

It had wrong dates, of 82 s at most. Larger ones alone would not have helped below 2^63: a cluster that has leapt ten years keeps every
promise about leases and rows, and what breaks is in SQL and backups, which the simulator leaves out. So its new checker reads the clocks.
With a node that follows its own date planted, 5 of 100 seeds fail; with the monotonic clock unbounded, 12 of 100.

## What went wrong

- The new call took the number of the console's. The simulator has no console and passed; no real cluster could be founded.
- The tests with real processes asked `pg_xact_status` straight after `COMMIT`, and sometimes heard "in progress". That was old: a commit over several
  tablets is acknowledged before they free their leases. The question now waits for a prepared write, as a read does.
