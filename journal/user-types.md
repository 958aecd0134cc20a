# Enums, domains and generated columns

An ordinary schema from `pg_dump` has enums and `uuid-ossp`, and often a domain, an `inet` or a generated column. Each one lost its whole table.
The difficulty is that owners and query workers compute without the catalog. The options below were weighed by reading the code. Only the chosen ones were built, and nothing was timed.

## What an enum's value is

| Option | Why not, or why |
|---|---|
| The label | Sorts wrongly, and `RENAME VALUE` would copy tables |
| A number that is looked up to compare, as in PostgreSQL | Keys must sort by their bytes, in storage that knows no types |
| An integer with gaps | A gap of 2^32 runs out after 32 times `ADD VALUE .. BEFORE 'other'`, and renumbering copies every table |
| **Bytes that are read as a fraction** | There is always room, and the first 255 labels take one byte. Rows, keys and Arrow already handle `bytea`. Grouping hashes bytes, not an integer |

`inet` is held as bytes too: family, network, prefix length, address. That is PostgreSQL's order.

## Where the labels are

`Type::Enum` carries them, so a worker can cast to text and a gateway can print a row with nothing but its plan. The danger is a plan that
is older than a row, and lacks its label. So `ALTER TYPE` leases each table that uses the type and raises its layout version, and tablets refuse old plans as after any `ALTER TABLE`.

That has a price which PostgreSQL does not ask: `ADD VALUE` waits for leases, and fails older snapshots of those tables. The alternative was to check the type's version
after each statement's leases, as is done for views. That would take the one-request write away from every table with an enum, to spare a rare migration.

A stored view, check or default has holes for a type's name and for a label, as it has for a relation's name. So they follow a rename, and `DROP` finds them.

## Domains are not a `Type`

A `Type::Domain` would have to be seen through in each match on a type, and a missed one would be a wrong answer. So a column has the base type and the domain's number.
The binder adds the domain's rules to the table's constraints and to casts. The cost is that views and `CREATE TABLE AS` forget the domain, and that there are no arrays of one.

## A time's precision belongs to the column

Prisma declares every time as `timestamp(3)`. A field in `Type::Timestamp` would change how stored layouts encode that type, and about 80 places name the three time types.
So the column keeps its digits, and the binder wraps each assignment and cast in `round_time`. As with a domain, views and `CREATE TABLE AS` forget them.

## Generated columns are computed from the finished row

Substituting each source's new value into the expression would need no change to any write path. But it computes a source twice, which is wrong for the commonest one, a serial key.
So the binder writes NULL, which tells the planner that the column changes, and `Writing::generate` fills it in. Such writes are not offered to the row's owner, which keeps the owner's plan as it was.
