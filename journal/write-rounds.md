# The rounds of an order service's writes

## The problem

A write leased its row's key and then each index's keys, one table after another. A serial key cost an fsync before any of that, and a pipeline
did it all for each statement. Here L is a lease round, C another round without a disk, and F an fsync. They were counted by reading the code.

| Work | Before | Now | The least that keeps every promise |
|---|---|---|---|
| Update an indexed column | 2L + F | L + F | L + F: the old entry's key comes with the row |
| Insert with a serial key and one index | F + 2L + F | C + F | C + F |
| New order: four inserts and six indexes | 4F + 10L + F | 4C + 4L + F | 4L + F, if values came out of order |
| 1,000 inserts in a pipeline | 1,000 × (F + 2L) + F | C + F | C + F |
| 1,000 updates by key in a pipeline | 1,000L + F, or 2,000L with an index | 2L + F | L + F |
| Explicit update | F + C + F + F | F + F | F + F |

C is for the sequence; [sequences](sequences.md) says why it stays. In a transaction, an insert needs its L: someone may have stored that key by hand,
and the error must come from the statement.

## Asking together

We first meant to ask for all of a statement's keys at once. That deadlocks two clients that insert the same row: one gets the key, and the other an index entry.
PostgreSQL gives the second a duplicate, and clients that repeat a request rely on it. So keys for which there can be rivals are still taken table by table,
and the others go along. A serial key has no rivals, and nor has the entry of a row that is held. Giving leases back would allow one round in every case. It needs a
partial release that a late copy cannot misuse, and was only argued.

## Leases in the commit

A statement that is a transaction by itself has shown the client nothing. So its prepares take the leases, and check that new keys have no row.
A prepare must not wait long, since its siblings are pinned and hold up plain reads. It waits up to 100 ms, and only for a write that is being saved: a hot row's
last writer often still has the index entry, as its decision reaches each tablet by itself. Otherwise the commit fails, and the statement runs again with its leases first.
That second try gives every error and every wait, so they are as before.

We designed the same for transaction blocks, with an abort that keeps its leases, and did not build it. A serializable reader would take an index range, see an old entry and wait
for its row, whose writer then needs that range to commit. Today the reader just waits. It would also save no round, since entries go along with the key.

## Pipelines

| Option | Verdict |
|---|---|
| Note which statement wrote each key, and blame it afterwards | Argued. Errors of other kinds must still be put in order with those |
| **Run them all, answer none, and on any error run them again one by one** | Chosen. The messages stay in the reader, so it needs a savepoint and little else |

Looking ahead also tells how many values each sequence must give, so a batch leaves no gap. A batch of 1,000 took 7.1 s before, in a lightly optimized build on a
busy machine, where PostgreSQL took 23 ms. In an optimized build on quiet cores it took 28 to 37 ms. Leaving the leases to the commit, saving a sequence further ahead, and
not yielding the thread for each statement's one source row then brought that to 14 ms. Those three went in together.

Updates are leased ahead only within a run of one statement. Across tables, a client's own order of locks is what keeps it from deadlock.

## What the first runs showed

New orders ran at 550 to 1,200 a second with a p99 of 1.4 to 2.4 s, while the cores were half idle. We suspected the moves of tablets that are cut ahead of
rising keys, of which there were about 200 in 8 s. The profile showed copies and map lookups instead. Each tablet kept every committed prepare for 2 to 4 s, with its ten participants, and a
split copied them all into each of its parts. A participant was a whole tablet, so a transaction in flight also prepared at every part.

Participants are now the least range of a transaction's keys, a part keeps only what concerns it, and a tablet forgets once it has 512. Together they gave 3,900 a second
and a p99 of 170 ms, with as many moves. These are single runs on 22 quiet cores, with a disk that builds were using.

The profile is flat after that. A new order is 6 statements and 34 requests: 4 counts, 10 leases, 10 prepares and 10 decisions. The next large step is to give one owner's
tablets one prepare, or to keep an index beside its rows.

## A bulk UPDATE

It decoded each row to find it, again with its lease, and a third time from the form in which it was held until all were found. Now the change is computed as the row
is leased, and held instead. A lookup whose rows go straight to a lock decodes only what that compares.

Three clusters took turns at updating 100,000 rows of six columns. These are the gateway's microseconds of CPU for each row: the median of five, and the least.

| Build | Whole table | A range of keys |
|---|--:|--:|
| 0.1.0 | 2.7 (2.4) | 1.4 (1.0) |
| Before | 3.4 (3.0) | 1.7 (1.6) |
| Now | 2.8 (2.7) | 1.4 (1.2) |

Holding the change mended only the range, which is leased outright. The whole table needed the second step. Its first version left out the index's columns,
which `SKIP LOCKED` also compares, so a queue found no job. Two tests caught that.

## Not done: spreading a rising index

Inserts still meet at one tablet of an index on a time, or on a constant beside a serial key. Both options were only argued.

- **A hash before the row's key** spreads a constant column, and costs an equality nothing. But `WHERE state = 'ready' ORDER BY id`, the commonest queue, would lose its order.
- **A stripe before the whole entry** spreads both, but every read then asks each stripe. It cannot be the default, and which index will rise is not known when it is made.

A table with a serial key has the same hot tablet, and gets as many requests. What did change is that such a tablet gets two requests for an insert, where it got three.

## The short explicit update

New syntax for an acquire with a row would need a result type for each table. `SELECT lease_acquire(..), * FROM t` has a meaning already: it reads first.
So the read is an ordinary statement. If it had arrived before the acquire left, it may be answered as of the grant, which needs no clock. Keeping the row for later
statements would hide a lost lease until the commit. `RETURNING lease_release()` had its meaning too, and now shares the write's record.
