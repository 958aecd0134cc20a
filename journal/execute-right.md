# Who may call a function, and as whom it runs

`EXECUTE` was first checked on a plan's list of functions. Every route that bound an expression by itself forgot it: `COPY`, `ALTER TABLE`, the arguments of `EXECUTE`. Now two checks need no route's help.

- **Binding** checks each call, inlined or not, if it binds for a role (`System::caller`). Indexes are left out: every plan names all of a table's, and nobody sees their entries.
- **A call** that is not inlined checks again (`Executor::check_may_call`). So a route that binds without a session can at worst compute an inlined body, which has no rights of its own and which `pg_proc` shows to all.
  Those that would show its results check the definition's functions first (`check_may_compute`).

A transaction with a snapshot keeps the routines of that snapshot, under the latest rights. A call fails with `40001` if its routine has been dropped, or has been replaced and would run with another role's rights (`Session::check_not_withdrawn`).
Taking the latest bodies, as PostgreSQL does, was tried first. It joined new bodies to the snapshot's old views and tables, which gave answers that no state had, and put a later migration's functions into dumps.

`Session::act_for` is the one way to take another role, for a frame or a foreign key's action. It also bars the settings that go by the login.
