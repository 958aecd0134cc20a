"""Statements that show all that a script has left: its catalog, and what each role may read."""

from .site import ADMIN, OWN_SCHEMAS, ROLES, Step

RELATIONS = f"pg_class c JOIN pg_namespace s ON s.oid = relnamespace AND {OWN_SCHEMAS}"
TYPES = f"pg_type t JOIN pg_namespace s ON s.oid = typnamespace AND {OWN_SCHEMAS}"
USERS = "(VALUES " + ", ".join(f"('{role}@')" for role in ROLES) + ") u (who)"


def rights(kind, of, names):
    return "who, " + ", ".join(f"has_{kind}_privilege(who, {of}, '{name}')" for name in names.split())


CATALOG = [
    f"SELECT nspname, nspowner::regrole::text, obj_description(oid, 'pg_namespace'), "
    f"{rights('schema', 'oid', 'USAGE CREATE')} FROM pg_namespace, {USERS} WHERE {OWN_SCHEMAS}",
    f"SELECT {rights('database', 'current_database()', 'CREATE TEMPORARY CONNECT')} FROM {USERS}",
    f"SELECT who, roleid::regrole::text FROM pg_auth_members JOIN {USERS} ON member::regrole::text = who",
    f"SELECT nspname, relname, relkind, relowner::regrole::text, obj_description(c.oid, 'pg_class') FROM {RELATIONS}",
    f"SELECT nspname, relname, {rights('table', 'c.oid', 'SELECT INSERT UPDATE DELETE TRUNCATE')} "
    f"FROM {RELATIONS}, {USERS} WHERE relkind IN ('r', 'v', 'm')",
    f"SELECT nspname, relname, {rights('sequence', 'c.oid', 'SELECT UPDATE USAGE')} "
    f"FROM {RELATIONS}, {USERS} WHERE relkind = 'S'",
    "SELECT nspname, relname, rank() OVER (PARTITION BY c.oid ORDER BY attnum), attname, attnotnull, atthasdef, "
    "attidentity, attgenerated, col_description(c.oid, attnum), "
    f"CASE WHEN relkind = 'r' THEN replace(format_type(atttypid, atttypmod), 'public.', '') END "
    f"FROM {RELATIONS} JOIN pg_attribute "
    "ON attrelid = c.oid WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'v', 'm')",
    "SELECT nspname, relname, conname, contype, convalidated, condeferred, confdeltype, confupdtype "
    f"FROM {RELATIONS} JOIN pg_constraint ON conrelid = c.oid WHERE contype <> 'n'",
    "SELECT nspname, relname, indrelid::regclass::text, indisunique, indisprimary, indnatts, indpred IS NULL "
    f"FROM {RELATIONS} JOIN pg_index ON indexrelid = c.oid",
    "SELECT nspname, typname, typowner::regrole::text, typnotnull, typdefault IS NULL, "
    f"obj_description(t.oid, 'pg_type') FROM {TYPES} WHERE typtype IN ('e', 'd')",
    f"SELECT nspname, typname, string_agg(enumlabel, ',' ORDER BY enumsortorder) FROM {TYPES} "
    "JOIN pg_enum ON enumtypid = t.oid GROUP BY 1, 2",
    "SELECT schemaname, sequencename, start_value, increment_by, max_value FROM pg_sequences",
    "SELECT pubname, pubowner::regrole::text, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, "
    "obj_description(oid, 'pg_publication') FROM pg_publication",
    "SELECT pubname, schemaname, tablename, attnames FROM pg_publication_tables",
    f"SELECT who, rolreplication FROM pg_roles JOIN {USERS} ON rolname = who",
]

# PostgreSQL spells these otherwise.
SPELLINGS = [
    f"SELECT nspname, relname, pg_get_indexdef(c.oid) FROM {RELATIONS} WHERE relkind = 'i'",
    f"SELECT relname, conname, pg_get_constraintdef(k.oid) FROM {RELATIONS} JOIN pg_constraint k ON conrelid = c.oid",
    f"SELECT typname, conname, pg_get_constraintdef(k.oid) FROM {TYPES} JOIN pg_constraint k ON contypid = t.oid",
    f"SELECT nspname, relname, pg_get_expr(adbin, adrelid) FROM {RELATIONS} JOIN pg_attrdef ON adrelid = c.oid",
]

READS = (
    "SELECT 'SELECT ' || string_agg(attname, ', ' ORDER BY attname) || ' FROM ' || quote_ident(nspname) || '.' || "
    f"quote_ident(relname) FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid "
    "WHERE relkind IN ('r', 'v', 'm') AND attname ~ '^[nte][0-9]' GROUP BY nspname, relname"
)

# No catalog shows whether a foreign key is disabled.
ORPHANS = (
    "SELECT 'INSERT INTO ' || conrelid::regclass::text || CASE attname WHEN 'n1' THEN ' (n1) VALUES (99)' "
    "ELSE ' (n1, ' || attname || ') VALUES (98, 99)' END "
    "FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1] WHERE contype = 'f'"
)


def statements_from(site, query):
    found = site.answer(Step(ADMIN, query))
    assert not found.state, found
    return [Step(role, sql) for (sql,) in found.rows for role in [ADMIN, *ROLES]]


def survey(site, queries=CATALOG):
    return [Step(ADMIN, sql) for sql in queries] + statements_from(site, READS)
