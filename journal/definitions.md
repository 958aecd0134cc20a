# Definitions that keep their meaning

## The problem

Views, checks and defaults were SQL text, bound again at each use. Text means something only beside a catalog, a time zone and a clock,
and all three move. We saw these:

- `.. WHERE EXISTS (SELECT 1 FROM share WHERE doc = id)` hid private rows until `share` gained a column `id`.
- `SELECT * FROM staff` was cut to its first columns when read, but a restore made it anew, with the salaries.
- `CHECK (at >= '2027-01-01')` from Tokyo refused its own rows in UTC, so a good backup could not be restored.
- `DROP SEQUENCE` broke a default unless it was spelt exactly as `serial` spells it.

The old guard planned each view before and after a change, and compared the column types. Every case above keeps the types.

## Options

Only the last was built. The others were argued.

| Stored form | For | Against |
|---|---|---|
| The bound plan | No work at each use | Every change to an operator is a format change. Backups need a printer from plans to SQL |
| A resolved syntax tree, as in PostgreSQL | The known way, with the best-looking `pg_get_viewdef` | The tree becomes a stored format. It needs a printer for every node, and a bug there shows only at a restore |
| Text, rewritten at each rename, as in SQLite | Nothing changes at use | Each kind of change must find each kind of capture, and a miss is silent |
| Text, bound in a frozen copy of the old columns | No rewriting: `*` and `NATURAL` just work | The text is then no SQL for today's catalog, so backups need a second mechanism |
| Text with holes, filled with aliases | See below | `pg_get_viewdef` says `t t(old)` where PostgreSQL says `new AS old` |

The deciding thought was that statements, `pg_get_viewdef` and backups should use *one* text. Then a view that works is a view that
restores, and no path is run only on the day of a disaster. SQL is also the one format that we must keep reading anyway.

A column list after an alias can make any table look as it did: renamed columns get their old names, and a new column whose name the query
uses gets a harmless one. So no column reference is rewritten, and there is no second resolver of names. The one binder takes notes
(`query/src/bind/notes.rs`). `NATURAL` stays as written, since the aliases keep its two sides' names as they were.

## What was harder than it looked

- **A subquery in place of each changed table** would have needed no `*` spelt out. It loses the primary key, so
  `SELECT t.*, count(*) .. GROUP BY t.id` would break at the first `ADD COLUMN`. It remains only for what aliases cannot express: a `*`
  over two columns of one name, or a column list on a join. A view that needs both that and the key is refused.
- **Which literal is a time?** Only the typer knows, and its expressions have no places. Binding literals as parameters, or giving each
  expression a place, would make `GROUP BY at > '..'` differ from its copy in the select list. So a literal carries its place only
  while it is untyped.
- **Fixed constants do not make a backup restorable.** `CHECK (at >= now())` and `CHECK (at::time = '12:00')` have none. A restore therefore
  trusts its rows. `NOT VALID` would do that too, but not for the backups that exist, whose checks stand inside `CREATE TABLE`.

## Wrong guesses

- We thought that only a *renamed* table could be captured by a `WITH` query, and printed `public.t` as `t` beside `WITH t`.
- We gave each use of a table its own names for new columns, to keep them out of a `NATURAL` self-join. A subquery in `GROUP BY` then
  differed from its copy. We found this by making a view of each of 1,000 queries from PostgreSQL's tests, renaming its tables and
  columns, adding a column for every word in it, and comparing its rows. It broke 2 of them; 17 more met a fault with `*` over no columns.
- We ordered a backup's views by all that they name, but a `regclass` constant can point back up. Those views are now made twice.

## The migration

Format 1 is resolved in memory whenever it is read, and saved by the next change. A transaction at start-up would have needed the catalog
to be writable before anyone could log in. The result must be the same on every node, so it uses no clock and no session.

Two things were never stored, and had to be guessed. The zone of a bare time is taken as UTC, the default. Leaving it to each session
would have changed nothing on the day, and kept the fault. (We [later did so](bugs/upgrade_changes_definitions.md).) `'now'` goes on reading the clock, because its moment is unknown and programs
have seen it move.

We had 0.1.0 make 1,033 views, mostly from PostgreSQL's tests, and upgraded. Nine no longer bind: 0.1.0 had accepted what PostgreSQL
rejects, or what we now refuse by name. Each becomes a query with the same columns that raises an error holding the old text. That needs
no "broken" state anywhere: views on it still bind, it is backed up like any other, and it cannot come alive later without its privileges
being checked. The same run showed that one such view stopped an old backup from being restored at all, in the parser, and that a table
without columns had never been possible to back up.
