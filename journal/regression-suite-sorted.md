# PostgreSQL's regression suite, sorted

A plain run of 73 files of PostgreSQL 18's suite on six nodes, at 0ad955a7, on a heavily loaded machine. Of 14,032 statements that count, 10,773 gave the
same and 3,164 were refused with `0A000`. A model read 89 of the other 95. The six that it did not read have the same rows in another order.

| Kind | Count | Verdict |
|---|--:|---|
| Other rows: ties in a window, `DISTINCT ON` or `LIMIT` | 16 | The query leaves the order open |
| Other rows: a refused statement moved only PostgreSQL's cursor or sequence | 8 | Made by the comparison |
| Other rows: a sequence's `log_cnt`, and no database `postgres` in `pg_database` | 2 | PostgreSQL's own storage |
| Another column type: a whole row is `record`, `xid` is `bigint` | 10 | The values are the same |
| Both fail, with other codes | 19 | Most have two faults, or name a system column |
| Fails here: a `PREPARE` was refused earlier | 5 | Made by the comparison |
| Fails here: `SET SCHEMA pg_catalog`, and a date with dots that has the month first | 5 | Meant |
| Fails here: a frame's offset is NaN, over a table without rows | 2 | PostgreSQL fails too once there are rows |
| Fails here with `22P02`: nested JSON arrays for an array column, and `oidvector` literals | 8 | Unsupported, with a misleading code |
| Accepted here, though PostgreSQL rejects it | 13 | See below |
| Over 10 s: a `LATERAL` with `OFFSET 0` for 1,000 rows | 1 | Speed, on that machine |

Of those accepted, seven do what they say (`WITH RECURSIVE` before `MERGE`, a long pattern, three of `COPY FREEZE`, `RESET transaction_deferrable`,
a row of `bigint` against one of `integer`), one is the documented blank line in `COPY`, one is `UNLOGGED` in `pg_temp`, and one casts a missing table's name to
`regclass` in a condition that no row reaches. Two repeat the name of a `NOT NULL`. One ignored a column list after `pg_get_keywords()`.

None gives a wrong row. `tests/faults/fixed/some_statements_fail_otherwise.py` has the misleading code and a repeated name.
