# A stored call keeps its meaning

A definition keeps the number of each function that it calls, but is spelt as text and bound by name at each use. New overloads, new column types, replaced defaults,
changed row types and restores could each lead it elsewhere, and only `CREATE FUNCTION` guarded against the first.

**Binding by number was not chosen.** Dumps and backups are text, so they would still have gone by name, and disagreed with the live cluster.
And an index that had moved to another overload would have moved back, beneath its entries.

So after every edit and restore, `check_calls` (`crates/sql/src/resolve/calls.rs`) binds each definition that the edit touches, before and after: the changed entries,
and all that call a changed function, its namesakes, or a function whose defaults or row types have changed. The edit fails with `0A000` if a definition would

- fail to bind, or call other functions;
- as a query, take other columns from a function's rows, or give other types;
- as an index or a generated column, compute something else; or as one of those or a check, no longer be inlined.

One that was broken already does not block its repair. A catalog without functions pays one lookup.

Renames are common, and would fail by that rule. So they first give the queries that they touch aliases with the old names. Doing that when a view is made would not have
helped the views that exist, and would have kept unused columns from being dropped.
