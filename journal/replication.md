# Logical replication out

People who cannot stop for a whole copy need a way back to PostgreSQL. Replaying the [JSON feed](change-feed.md) there gave `23505` whenever a unique value moved to a lower key,
and an outbox row that one transaction inserts and deletes never showed. The options below were argued, and only the chosen ones were built.

## The order within a transaction

A tablet keeps each row's last state, by key. It knows neither the old row nor the order of statements.

| Option | Why not |
|---|---|
| Log every write with its place in the transaction | Every commit pays. And one `UPDATE` may swap two values here, which PostgreSQL cannot replay in any order |
| Read the unique indexes' changes too | They would have to be kept, with shapes of their own. They name a value's new row, and not its old one |
| Send every update as a deletion and an insert | Right, but it doubles the subscriber's work, and consumers see deletions that never were |
| **Send deletions, updates and inserts in turn, and have the gateway remark on the few updates that took another row's value** | Chosen |

An update without that remark fills no value that any other row had during the transaction, so it is safe at any point. The gateway notes only freed entries, and at the commit looks who has them now.
A remark is one byte before the row, so no request, log record or change segment has a new field. `Rows::put` strips it for everything but the history.

The outbox row travels the same way: its deletion carries the row. A load has no place for remarks. So a loaded row that its transaction deletes gets the remark from the reader, who sees both writes,
and a statement that could move a published unique value is not made a load.

A table's changes in one transaction are held up to 8 MiB. Past that they are read once to count their kinds, and again for each kind but deletions. So memory is bounded, and a large load is read twice.

## Slots

A slot is a row of the catalog's table, and an advisory lock. Holding changes back for it would need every tablet to know every slot, and a limit for abandoned ones, which is a time limit again.

A position is a commit's time, so any node understands it. But a time does not say which shape each table had then, since the catalog has only rough times for that. So a slot also saves its tables' shapes,
and a stream keeps those that it has passed until the client confirms them.

Slots do not know their publications, and tables join those later. A joining table records a time under its lease, before which nothing is sent, and the catalog's version. Each round reads that version at the round's own time.
Comparing times alone fails: a round can fall between that time and the commit, and the table would then look like one that was there all along.

## Clients

PostgreSQL 16 and later ask a publisher for `(pg_get_publication_tables(VARIADIC …)).*`, to learn of row filters and lists of columns. We have neither, so a replication connection reports version 14, and gets the plain queries.

Debezium resumes inside a transaction by the position of its last change. With the commit's time on every change, it would skip the rest of a transaction after a restart. So changes count up from about a second before their commit.

## Migrations

A table has one marker for each commit, and the catalog knows only its shapes before and after. That lost whatever happened in between.

| Option | Why not |
|---|---|
| Refuse every transaction that both writes to a published table and defines it | Migration tools run each migration as one transaction |
| Save a shape with each write | Every writer pays |
| Make a published table's copies ordinary writes | They would be limited to 1 GiB |
| **The draft lists its steps, and the marker carries a note of them** | Chosen. What no note can express is refused by one check at the commit |

The note is the row that the marker deletes, which other readers pass over, so it needs no new format. It says whether new storage is a copy, and in which shapes the old and the new storage were written.
A new table gets a marker too, if its rows were saved ahead of the commit. A restore from an archive fills its tables by many commits, which a reader cannot merge, so it copies those that a slot may read.

## A table that leaves

Its shapes and changes go with its entry, and a stream knows only the present publications. At first the client got a warning, which is still a loss.

| Option | Why not |
|---|---|
| Keep departed tables in each publication, and send their changes | It is PostgreSQL's behaviour, but needs their storage, shapes and operations by time, and a limit for them |
| Stop the slot with an error | An insert just before a `DROP` would cost a healthy subscriber its whole copy |
| **The commit waits for the slots, or is refused** | Chosen. It needs no new format, and loses nothing. But an abandoned slot stands in the way until it is dropped |

The commit holds the table, and looks for one change after each slot's position. A new slot saves its row before it takes its snapshot, so a commit that misses the row has only changes that the snapshot has.

## A client that does not confirm its last transaction

Debezium without heartbeats confirms the commit before its last record. So its last table could not be dropped, and a quiet day cost it the slot.

| Option | Why not |
|---|---|
| Count what the client has received as confirmed | It may crash before it has saved that |
| Send it a logical message, to which it answers | That becomes a record in a topic that nobody has made |
| **Save that one transaction's messages with the slot** | Chosen. The position that the client sees stays its own. A transaction of over 4 MiB is not helped |

The test's reader follows that rule. Debezium itself has not been run against this.
