# Row variables beside migrations

A row is assigned by position, and PostgreSQL keeps a table from changing under a function by a lock. Here a read takes none, so two statements of one call may see two layouts.

After each statement a call compares the catalog with the last that it saw, beginning with its caller's. The old type of each table, view or composite type that another transaction has changed is then *outdated*.
Converting to or from such a type, or giving it to a statement, fails as a stale plan, and the calling statement starts again.

- Types are compared by their fields, so this covers parameters, results, `NEW` and plain records with no list of who has which. A type that the call has declared through an unchanged twin table passes.
- Failing at the change itself would be simpler, but would end long procedures whose old rows are no longer in use.
- A call's own change would come again with each attempt. So a declared variable takes the new type at its next assignment.
