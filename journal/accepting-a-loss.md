# Going on after three lost disks

Once removal waited for the data, a real loss of three disks would have blocked it for ever, and 0.1.0 had no way on in any case:
the tablets stayed closed, and so did every scan and every `DROP TABLE` that touched them. The options here were argued, and only
the chosen ones built.

## Where to cut

| Option | Why not, or why |
|---|---|
| Copy what can be read into new storage, and swap it in the catalog | Atomic with the indexes, and no change below SQL. But it copies a whole table to lose one tablet, needs twice the space, and leaves prepares in other tables waiting on the closed tablet |
| Empty every tablet that has any loss | Simple, and throws away up to a whole tablet for one file |
| **Each tablet drops what it cannot read** | A lost log empties it. A broken segment is rewritten |

The code is systematic, so a segment that lacks three shards still has one to three readable data files. In the test that loses one
data shard and both parity shards, over half of the table's 8,000 rows must survive. The trap is what lies *under* a lost file: older
runs still have those keys, and showing them would undo updates and deletions. They go too. Newer runs are kept, since they hide
whatever was lost. A file that is only marked damaged is tried first, and dropped only where it fails.

A lost log takes the manifest with it. We considered keeping the last checkpoint if that one record survives, and did not: any of
its rows may be out of date, and nobody could say which.

## Indexes

Between dropping rows and rebuilding indexes, a unique index would admit duplicates and a lookup would miss rows, and the command may
be interrupted there. Dropping the indexes first needs a lease on the closed tablets. So the record that drops the rows also sets a
layout version that no plan has. Statements fail until the indexes are rebuilt, which sets the layout again. The same mark lets a second
run find the unfinished work.

At first the rebuild was a script of `DROP INDEX` and `CREATE INDEX`. Nothing told it from other DDL, so any `ALTER TABLE` cleared the mark
and left the old indexes in use. Owners could refuse a new layout that lacks some flag, but only at the commit, after that transaction had read
through the old indexes. So the rebuild became `REINDEX TABLE`, and every other change first asks each tablet, under its lease, whether it
still has the catalog's version. That is one more round trip for DDL. `TRUNCATE` and `DROP TABLE` need not ask, since they keep no entry.

## Tokens

The ceiling was in the log. Every token that reached a client passed through a gateway's clock, and neighbours compare clocks every
2 s. So the emptied tablet starts 10 s above the highest clock of all live nodes, which also covers a gateway that was lost with it. It
keeps its id, so that the surviving stores' fences still refuse a lower exclusive token. This is the one place where the order of tokens
leans on clocks.

## The catalog is not rescued

With the catalog empty, the next DDL would delete every table's storage as unused, so the command refuses to give up any row of it.
Gateways have copies of the definitions in memory, and we thought of restoring the newest. But a copy has no sequence counters and no
record of commits, so `nextval` would repeat values and `pg_xact_status` would call committed transactions aborted.

With eight nodes, three lost disks all fall among a given six with probability 20/56, so the catalog goes in a third to a half of such losses. So does
that share of every table, and a backup is the better way. With 200 nodes, only a few in a hundred of the triples that lose anything touch it.

## Seeing before acting

The first draft took a list of nodes and a `--yes`. But what is lost changes when the nodes are written off: a log that waited for
three silent stores may prove readable on the other five, and then show a broken segment. So the confirmation is a hash of the list
that was shown, each owner acts only on exactly the loss that it reported, and the command stops to show a changed list.

Trials on eight real nodes found what the tests had not. The command rebuilt a table's options from `pg_class.reloptions`, which is always
empty, and so switched `require_lease` off. It listed too little while wiped nodes had restarted and not yet joined, since owners still
vouched for them. And a one-second sleep had hidden reports that were older than the map. A test that deleted a small segment's first three shards
then lost no row: its other data shards are empty, and count as known. Repair now uses that too. The catalog was lost in two of five trials.

An owner that outlives three of its stores has the whole tablet in memory, and at first gave that up to read the log. See
[survivor_throws_its_tablet_away](bugs/survivor_throws_its_tablet_away.md).
