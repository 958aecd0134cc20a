# Founding with hundreds of nodes in `peers`

Every founder polled all others, and each answer listed all pollers. A hundred nodes on eight cores had no leader after 25 s.

Now only voters and the first 16 seeds poll, so smaller clusters behave as before. They still poll all seeds, since one used disk must stop a founding.
A poll names the nodes that should poll too, which is how a wiped voter far down the list learns that it votes.

Two more things made every node dial every other: asking all seeds for their cluster, which a sample now settles, and looking for a twin of the leader.
Asking any of the 16 for the leader was not enough. Eleven of them do not know it, a request to those waits a second, and founding took over 4 s of simulated time. So a node that is being polled asks the voters.

A hundred simulated founders take 1.3 s and 37 links each. 200 processes were healthy after 4.7 s, in one run on a busy 32-core machine, and after 3.0 s in one on an idle one (`8e09a34f`).
