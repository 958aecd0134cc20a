# When a body may take its call's place

Inlining first substituted text unless a listed exception applied, and testers found seven more exceptions. Now it must show that nothing changes
(`crates/query/src/bind/routine/inline.rs`).

| A call | So its inlined body |
|---|---|
| Has its own snapshot, if it is volatile | Leaves no call behind, unless that is stable, and either PostgreSQL inlines it too or the statement changes and awaits nothing. If a call would be refused, it is inlined and watched. A stable body's calls share its snapshot anyway |
| Computes every argument first | Still computes one that may fail, or that reads a row beside a varying body. If the body changes a setting, all must be immutable |
| Fails only for a row that reaches the fault | Has no constant that fails, if it is PL/pgSQL |
| Needs the caller's rights | Names nothing that the role may not use. Otherwise the call is made, and reports that |
| Is one expression to `GROUP BY` | Has its arguments marked beside grouping sets, so that no part of it equals another key |
| In an index, a check or a generated column, is the same for every writer | Is bound without a search path, sees no user's function or type, and has every extension |

**Refusing to inline was the simpler rule, and was not chosen** for unread arguments and grouping sets. A call that is not inlined is refused in indexes and correlated subqueries,
so existing tables would have stopped taking writes. An argument is kept by testing `(argument IS NULL) IS NOT NULL`, which workers of any release can compute.

PostgreSQL inlines SQL bodies too, and then never computes an unread argument. So only PL/pgSQL keeps those that may fail.

**A dependency on the body's extension** would have needed a new format, and would not have mended the tables that exist. Extensions are built in, so a stored call does without.
