# Comments, and what `pg_dump` and other tools ask

## The problem

Rails and Sequelize could not connect, `COMMENT` was refused, and `pg_dump` failed at its sixth statement. Its statements were logged on PostgreSQL
and sent here, which listed all that was missing at once.

## Choices

- **Comments lie in their entry**, in one map by subject. A field on each column and index would have needed no clearing, but makes every column larger.
  An entry for each comment would have left tables' rows small, but dropping a role must then drop another entry, which a revoke may not do.
- **`COMMENT` takes no lease on its table**, like `GRANT`. A bulk load that ends later must therefore carry the comments over, as it does privileges.
- **A catalog lacks the columns that it cannot fill.** `idx_scan` as NULL would make a search for unused indexes find none, with no error. A missing
  column fails with `0A000`. Only `n_live_tup` is NULL, since tools list tables with it.
- **`ACCESS SHARE` is a shared lease on the table's empty key.** Accepting it and locking nothing would have served `pg_dump`, whose snapshot fails if a table
  changes, but not anyone else who asks for that lock. It needs `UPDATE`, or a reader could hold up a change and the writers behind it.
- **Definitions read back with their schemas** when `search_path` lacks `public`, which is how `pg_dump` asks for that.
- **`pg_namespace` leaves out the schema `leasegrid`**, which `pg_dump` would have created wherever it restored. As a member of an extension it would have been
  skipped too, but Rails writes every extension into `schema.rb`.
- **`EXPLAIN (FORMAT JSON)` stays refused.** sqlx reads outer joins from it to learn which columns can be NULL, so a plan in another shape would mislead it.

## What went wrong on the way

- The first dumps lost `COLLATE "C"` with no error. `pg_dump` finds a collation by PostgreSQL's own number for `pg_collation`, and ours had another.
- A view that relies on a key is dumped as a shell and then replaced, which PostgreSQL refused until views showed their columns' collations.
- Renaming a sequence looked free, as defaults hold its number. But a plan calls it by name, which another sequence may take, so the tables that use it change too.
