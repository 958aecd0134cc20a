# The catalog's format 4

## The problem

Schemas, foreign keys, enums, partial indexes and comments each add something to a definition. Formats 1 to 3 stored fields by position, so
every addition was a new format, or was tacked on: a table's collations followed it as extra bytes, and a view's version sat in another column.
Definitions were keyed by their bare names, in four maps, and an index was found by searching all tables.

Every change also cost what the catalog held. Each statement copied all maps. Each node then read every row again, and each of the eight keepers of a spare
copy read them once more, replayed its file and compared the two. `DROP` checked every view and table for a broken dependency.

## The choice

- **An object is its number.** A row's key is its entry's oid, and a definition names others by oid alone. A rename writes one row.
- **Fields have names**, in MessagePack. One that has its default is left out, so a catalog that uses no new feature has the same bytes as before it.
  An unknown field is an error, since a node that dropped it would save the definition without it.
- **One set of names for each scope** (`catalog/src/names.rs`). There are two scopes today, `public` and the roles. A schema will be one more.
- **Persistent maps** (`imbl`), so a copy costs nothing and two versions are compared by walking only what differs. Saving, rebasing a draft, deciding
  whether trust must end and finding unused storage all use that one comparison. Indexes by name, by storage and by dependency follow each `put`.
- **Notes of changes.** A commit writes one more small row, with the version before it and the oids that it changed. A node reads the notes since its own
  version, and then those entries together with the notes again, so that all is of one moment. Wherever the chain breaks it reads everything, as before.
  So a conversion, `accept-loss` and a long absence need no special case: they leave no note.
- **Older formats are converted once**, by the first node that can write after the upgrade, or by the first change if that comes sooner.

## Options that were not taken

None of these was built. The reasons are from reading, not from measuring.

| Option | Why not |
|---|---|
| Protocol Buffers, with numbered tags | Smaller, but every type would need a twin, `Type` and `Value` included |
| JSON | An added column's value may be NaN, which it cannot hold |
| Definitions inside the notes | Saves one read, but a note could pass a row's 16 MiB, and 4,096 of them could fill gigabytes |
| Sending the change with the announcement | A node that misses one still needs another way, and a change whose gateway died is never announced |
| A version in each row, and a filtered scan | The owner would still read every row, and a drop would need a tombstone |
| Keeping the plans of untouched tables | Each change still empties the cache of plans. That cost follows the statements in use, not the tables |

## Numbers

Eight nodes on one busy machine, and tables that each have an index. These are the bytes between nodes for one statement, averaged over 100, less
those of an idle cluster. Each is one run. The machine was too busy to time anything.

| Statement | 0.3.0, 10 tables | 0.3.0, 5,000 | Now, 10 tables | Now, 5,000 |
|---|--:|--:|--:|--:|
| `ALTER TABLE .. SET DEFAULT` | 32 kB | 28,400 kB | 18 kB | 24 kB |
| `CREATE TABLE` | 162 kB | 26,900 kB | 31 kB | 197 kB |
| `DROP TABLE` | 152 kB | 26,500 kB | 21 kB | 117 kB |

The parts were built together, so they have no figures of their own, but for one. With 2,000 views, compacting the spare copies from their own files, and
not from the catalog, took a run of 20 changes from 267 kB each to under three times the 18 kB of an empty catalog.

What still grows with the tables is not the catalog. `CREATE` and `DROP` change the cluster's map. By a profile and by reading, an owner whose tablets have
changed then reports all of them to control, each node looks at every tablet that it owns, and each store at every log that it holds.

## What went wrong on the way

- The spare copy used to read its own file before each append, in case damage would hide the new frame. Without that, damage would have gone unseen until the
  file was next replaced. It now counts the frames two seconds after a change, and only then forgets the intents that the copy has reached.
- Intents were keys, from which `accept-loss` took a lost table's name. A key is now a number, so an intent carries the kind and the name after it.
- 0.1.0 let a table's key or sequence have the table's name. One set of names cannot hold both, so the conversion adds the oid to the second.
- Two tables that swap names arrive as two rows, in either order. So an entry gives up a name only if it still holds it.
