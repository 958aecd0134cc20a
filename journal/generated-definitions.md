# A generated test of definitions and rights

The other generated tests used definitions only to set up, with no roles and no restores.

## Design

- A script is made up while it runs on PostgreSQL, whose catalog says what can be named. Even so, four in ten of its statements fail, most for want of a right.
- Only success, failure and rows are compared. A statement often has several faults, and either may be found first.
- A restored copy is compared with its original, so spellings and error codes count there.
- Seeds run one after another. In parallel, one's `REVOKE` passes another's open transaction, and they could deadlock. That is also how one bug below was found.

## What it finds in 0.4.0

| Test | Finds |
|---|---|
| Against PostgreSQL | In about 50 seeds: an index and a new name without `CREATE` on the schema, a temporary type that could not be renamed, a domain and a `regclass` without `USAGE`, and a needless `40001` after `ROLLBACK TO`. Those runs were before scripts had their opening |
| Through backups | Within eight seeds: a foreign key that was disabled acts again after a restore |

The second at first passed 64 seeds on 0.4.0. Counting showed why: 120 scripts left only 36 foreign keys, and one script a disabled one. An opening that makes tables with keys raised those to 158 and 14.
It still cannot find what needs the first database, or a target that is in use, since each seed has its own database.

## What it found in this version

About 400 seeds against PostgreSQL found [index_on_text_of_label_misses_rows](bugs/index_on_text_of_label_misses_rows.md), [serial_column_takes_domain_named_serial](bugs/serial_column_takes_domain_named_serial.md),
[savepoint_loses_others_definitions](bugs/savepoint_loses_others_definitions.md), [refresh_needs_usage_on_schemas](bugs/refresh_needs_usage_on_schemas.md),
[schema_owner_cannot_drop_types](bugs/schema_owner_cannot_drop_types.md) and [sequence_joins_table_of_other_owner](bugs/sequence_joins_table_of_other_owner.md). About 90 through backups found nothing.

Small differences that remain are in `REFUSALS` and `DIFFERENCES`. One is not, and a fresh seed may meet it: after a column is renamed, `LIKE` names an index by the new name, and PostgreSQL by the old.
