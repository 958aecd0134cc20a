# What an indexed write sends

## The problem

An insert with five indexes sent ten times the bytes of one with none. Each of its six tablets logs a prepare and a decision, whole on six stores.
We had blamed the twelve records, and [designed](format-6.md#one-record-for-a-transactions-tablets) one write for all of an owner's tablets.
Adding up a prepare's fields showed something else: about 270 of its 400 bytes were the list of participants, which every tablet had, with each key twice.

## What each step gains

Eight nodes on one busy machine took 8,000 inserts from 128 pgbench clients, at about 1,000 a second. The table had a key, two unique indexes, three others, and a note of 100 bytes.
Bytes are `leasegrid_sent_bytes_total` over all nodes. CPU is that of a lightly optimized build beside compilers, and differs by 10% between runs. Each is one run.

| For an insert | Bytes | Requests | CPU, ms |
|---|--:|--:|--:|
| No index | 1,800 | 1 | 0.3 |
| Five, before | 17,700 | 12 | 1.55 |
| A hub from three tablets on, where it took 17 | 12,100 | 12 | 1.47 |
| And participants in a short form | 11,300 | 12 | 1.62 |
| And decisions that wait for the next record | 10,300 | 12 | 1.19 |

Flushes add to these at random. In runs of 384 inserts, which had none, the last four rows were 17,400, 12,100, 10,200 and 10,000. **The goal of 6,000 is missed.**

- **The hub** was there already, so it needs no new version. If a gateway dies, the other tablets now wait for the hub's verdict. They used to ask it twice a second, and now begin after 10 ms.
- **The short form** has a single key once, and a tablet's own keys not at all.
- **A decision to commit** shows its rows at once, as before, but stays in the open record for up to 10 ms. Its answer still waits until it is saved.
  Answering at once would save the gateway's wait. But a successor would then find the prepare open with nobody to tell it, and hold its rows for 2 s.

## What it does to rates

`bench orders` ran on 8 nodes and 32 idle cores, with 256 clients or 16 workers, in three alternating runs of 8 s. The new build had all three steps, and also the
[changes to claims](bugs/claims_ask_for_each_row.md) and [to lookups](bugs/lookup_ships_columns_that_it_does_not_name.md). They were not timed apart.

| A second: median (range) | Before | After |
|---|--:|--:|
| New order | 7,230 (7,220 to 7,750) | 9,010 (8,990 to 9,710) |
| Update of a status | 37,600 (37,000 to 40,500) | 38,900 (38,500 to 39,300) |
| One event | 33,900 (33,500 to 35,200) | **32,000** (31,300 to 33,100) |
| Queue | 3,070 (3,010 to 3,190) | 3,320 (3,260 to 3,360) |
| Read by a unique index | 150,800 (145,100 to 156,300) | 147,300 (144,400 to 147,600) |
| The last 20 orders | 35,500 (35,100 to 37,600) | 36,000 (35,400 to 37,000) |

**Events lost 5%, and we do not know why.** They have two tablets, and so no hub. Either the waiting decisions cost them that, or they ran beside the upkeep of a quarter more new orders, which came just before.

## Not built

All of these were only argued.

| Idea | Would save | Why not |
|---|---|---|
| One record, or one request, for each owner | Six tablets lie on about 4.4 of 8 owners, and on six of 200 | It shrinks as the cluster grows |
| Times as differences; a fence that points into its record; an entry's row derived from its key; no origin in each append | About 600 bytes each | Three change the stores' journal, and all four leave 7,500 |
| No fence for an entry that nobody else can want | 800 bytes | A store could no longer refuse a stale write of that entry |
| No lease request for such entries in a block | 5 of a new order's 34 requests | [Its `COMMIT` could fail](rounds-of-orders.md#what-stays) beside a serializable reader |
| Stripes for a rising index | No bytes. It would lift one owner's limit | [As before](write-rounds.md#not-done-spreading-a-rising-index) |

Under 6,000 needs fewer tablets in the commit, which means entries that live beside their rows.
