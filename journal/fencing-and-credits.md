# What fencing and credits mean for this design

Written before the first node ran. Everything here is reasoning from prior work and from one transport
experiment made ahead of the project; later entries hold our own measurements.

## A lease alone protects nothing

A holder checks its lease, freezes for eight seconds, and then sends the write that it had prepared. No
check on the holder's side helps, since the freeze can come after the last check. A longer term or a
better clock only makes it rarer. The refusal has to come from whoever stores the data, and for that the
write must say which lease it was made under: a token that rises with every grant.

"Refuse a token below the highest seen" is still too weak, in three ways. Each became a rule.

| Gap | Rule |
|---|---|
| Token 34 is granted and reads the row. Token 33's write then arrives, before any store has seen 34. It is accepted, and 34 overwrites it unseen. | End the old lease, let its admitted writes settle, and only then grant. The lock manager must therefore see every write, so it is also the only writer of the log: the tablet's owner. |
| The owner can freeze too. It wakes with a lock table from the past, and grants or reads without writing anything that a store could refuse. | Every answer needs authority gained after the request arrived: a saved append, or three stores saying that its epoch is unsealed. A successor seals six of eight, so the two sets always meet. |
| A store restarts on an old disk, and has forgotten the seal. | An epoch names each store's run. A restarted store serves old records, but never acknowledges or confirms for that epoch. |

A cut-off holder is the same case as a frozen one: its messages are late. No rule above mentions time.
Clocks only decide when to give up on a holder, so a wrong clock costs availability and never safety.

Making the owner both lock manager and writer has a second effect that decides the main job's speed. The
grant can carry the row, and the commit can release the lease. `BEGIN; SELECT … FOR UPDATE; UPDATE; COMMIT`
is then two messages to one node and one round of fsyncs.

## Blocking a connection punishes the wrong party

With one TCP connection and no credits, a slow consumer leaves the receiver two choices. It can keep
reading, and memory grows without bound. Or it can stop reading, and everything behind those bytes stops
too, renewals included. Credits move the wait to the sender, and to that one stream: a sender may send
only what the receiver has already agreed to hold. The reader can then always read.

Credits and priority lanes look sufficient, and are not. A lane reorders only the bytes that are still in
our process. When 64 senders each keep a modest window in flight towards one link, the queue forms in the
switch, where no priority of ours reaches. In the earlier experiment that gave renewals a p99 between
217 ms and 7 s, against about 3 ms once each node bounded the sum of its bulk bytes in flight.

So there are three mechanisms, each for one problem:

| Mechanism | Protects | Returned when |
|---|---|---|
| Lanes and small frames | Order inside the process | |
| Credits for each stream | Memory | The consumer takes the data |
| One budget for each node | The queue in the network | The bytes arrive |

Processor time is the fourth shared resource. A join that fills every core starves a renewal as surely as
one that fills the link, so queries run on their own threads, in the scheduler's idle class.
