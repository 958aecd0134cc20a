# Which applications' schemas load

**Six of 27 load whole, where three did on 0.5.0. The goal was twelve, and it counted on GIN indexes, which were not built.**

Each was installed on PostgreSQL 18. Its `pg_dump -s -O -x` then went to a local cluster of `a3a542b4` through psql. A schema loads if no statement fails or warns.

| Application | Version | Statements that fail |
|---|---|---|
| Airflow, Celery, django-oscar | 3.4.1, 5.7.0, 4.2.1 | None, as before |
| pgmq, PgQueuer, Procrastinate | 490fa1a, 2.5.0, 3.12.0 | None |
| DBOS | 3.9.0 | One GIN index |
| Kill Bill | 36c3921d | An event trigger and its function |
| Graphile Worker | 0.17.3 | Four that enable row security |
| Supabase Auth | 95779f4f | Sixteen that enable row security, and an index with a collation |

The other 17 were not run again, since each was seen on 0.5.0 to need something that is still refused:

| Need | Applications |
|---|---|
| GIN | Formance Ledger, Hatchet, Lago, Lemmy, listmonk, Medusa, OpenStreetMap, Plausible, Prefect, Que, River, Synapse, Temporal |
| GiST or `EXCLUDE` | Pagila, Tryton |
| Partitions | pg-boss 10 |
| PostGIS | OpenLMIS |

## Work, once each

- Procrastinate deferred two jobs, and a worker ran them.
- pgmq made a queue, sent, read, archived, popped and deleted messages, gave its metrics, and dropped the queue. Its own script grants to `pg_monitor`, so a role of that name must be made first.
- PgQueuer installs and enqueues. Its worker fails at a subquery in `LIMIT`. Allowing that would not help: the same statement has `FOR UPDATE SKIP LOCKED` in lateral subqueries, which is refused too.
  Only a session can lease, and it runs no subquery for each row. So neither was begun.
