"""Each kind of statement, with its weight. `Author` fills in `{words}`, and picks one of `[these|those]`."""

WORDS = {
    "grantee": "[{role}|{role}|PUBLIC]",
    "cascade": "[| CASCADE]",
    "place": "[||||{schema}.|{schema}.|{schema}.|pg_temp.]",
    "fresh": '[a|b|c|d|f|g|h|i|j|k|l|m|"Odd name"|"x.y"|"select"|a_pkey|b_id_seq]',
    "new": "{place}{fresh}",
    # Apart from tables' names, since in PostgreSQL each table is a type too.
    "enum name": '[p|q|"Odd type"]',
    "domain name": '[u|v|"user"|serial]',
    "label": "['low'|'high'|'it''s']",
    "digit": "[1|2|3|4|5|6|7]",
    # A column's name says what it holds. Sequences may skip values, so those fill only `id`, which is never shown.
    "number": "[n1|n2|n3|n4]",
    "text": "[t1|t2]",
    "integer": "[int|int|bigint|smallint|numeric(6, 1)|{domain}]",
    "constant": "[{digit}|{digit}|{digit} + 1|{digit}::{domain}|length({label}::{enum}::text)]",
    "action": "[|| ON DELETE CASCADE| ON DELETE SET NULL| ON UPDATE CASCADE| DEFERRABLE INITIALLY DEFERRED]",
    "rule": "[||| NOT NULL| UNIQUE| DEFAULT {constant}| NOT NULL DEFAULT {constant}| REFERENCES {parent}{action}]",
    "counter": "id [serial|bigint GENERATED [ALWAYS|BY DEFAULT] AS IDENTITY|int DEFAULT nextval('{sequence}')]",
    "other column": "[{counter}|{text} [text|varchar(4)|char(5)][| DEFAULT {label}]|e1 {enum}[| DEFAULT {label}]]",
    "condition": "[{n} < {constant} + 3|{n} <> {constant}|{n} IS NOT NULL|{t} <> {label}|{e} <> {label}]",
    "key": "[{column}|{column} DESC|{n}, {column}|({n} + {digit})|lower({t})|({n}::{domain})]",
    "query": "SELECT [{columns}|{columns}|{n} + {constant} AS n4|{label}::{enum} AS e1] FROM {source}"
    "[| WHERE {condition}]",
    "rights": "[ALL|ALL|SELECT|SELECT|INSERT|UPDATE|DELETE|TRUNCATE|SELECT, INSERT, UPDATE]",
    "granted": "[{rights} ON {source}|{rights} ON ALL TABLES IN SCHEMA {schema}|[ALL|USAGE|CREATE] ON SCHEMA {schema}"
    "|[ALL|USAGE|SELECT|UPDATE] ON SEQUENCE {sequence}|[CREATE|TEMPORARY] ON DATABASE db@]",
    "whose": "ALTER DEFAULT PRIVILEGES[| FOR ROLE {role}][| IN SCHEMA {schema}]",
    "move": "[SET SCHEMA {schema}|OWNER TO {role}]",
    "object": "[TABLE {table}|VIEW {view}|MATERIALIZED VIEW {stored}|INDEX {index}|SEQUENCE {sequence}|TYPE {enum}"
    "|DOMAIN {domain}]",
}

# A superuser begins each script with these, so that the rest has something to work on.
OPENING = [
    "GRANT CREATE ON SCHEMA public TO {grantee}; GRANT CREATE ON DATABASE db@ TO {grantee}",
    "CREATE TYPE {enum name} AS ENUM ('low', 'high')",
    "CREATE DOMAIN {domain name} AS int",
    "CREATE TABLE a (n1 {integer} PRIMARY KEY); INSERT INTO a SELECT generate_series(1, 6)",
    *["CREATE TABLE {fresh} (n1 {integer}, n2 int REFERENCES a{action}, {other column})"] * 2,
    *["INSERT INTO {table} {row}"] * 4,
]

FORMS = {
    'CREATE SCHEMA [s1|s2|"S 3"|{role}][| AUTHORIZATION {role}]': 3,
    "ALTER SCHEMA {schema} [RENAME TO [s1|s2|s4]|OWNER TO {role}]": 1,
    "DROP SCHEMA {schema}{cascade}": 0.2,
    "CREATE TYPE {place}{enum name} AS ENUM ('low', 'high'[|, 'it''s'])": 2,
    "ALTER TYPE {enum} [ADD VALUE {label}[| BEFORE {label}]|RENAME VALUE {label} TO {label}"
    "|RENAME TO {enum name}|{move}]": 2,
    "CREATE DOMAIN {place}{domain name} AS {integer}[| DEFAULT {constant}][|| NOT NULL]"
    "[| CHECK (VALUE <> {constant})]": 2,
    "ALTER DOMAIN {domain} [[SET|DROP] NOT NULL|SET DEFAULT {constant}|DROP DEFAULT|ADD CHECK (VALUE < 7)"
    "|RENAME TO {domain name}|{move}]": 2,
    "CREATE SEQUENCE {new}[| START 100| INCREMENT 2]": 1.5,
    "ALTER SEQUENCE {sequence} [INCREMENT 3|OWNED BY NONE|OWNED BY {table}.{column}|RENAME TO {fresh}|{move}]": 1.5,
    "CREATE TABLE [|IF NOT EXISTS ]{new} (n1 {integer}[| PRIMARY KEY| PRIMARY KEY], n2 {integer}{rule}"
    "[|, {other column}][|, {other column}])": 9,
    "CREATE TABLE {new} (LIKE {table}[| INCLUDING ALL| INCLUDING DEFAULTS| INCLUDING CONSTRAINTS])": 1.5,
    "CREATE [TABLE|MATERIALIZED VIEW] {new} AS {query}[||| WITH NO DATA]": 3,
    "CREATE VIEW {new} AS {query}": 4,
    "CREATE OR REPLACE VIEW {other view} AS {query}": 1,
    "REFRESH MATERIALIZED VIEW {stored}[|| WITH NO DATA]": 1.5,
    "ALTER [TABLE {table}|VIEW {view}|MATERIALIZED VIEW {stored}] [RENAME TO {fresh}|{move}]": 4,
    "ALTER TABLE {table} ADD [{number} {integer}{rule}|{other column}"
    "|{number} int GENERATED ALWAYS AS ({n} + {constant}) STORED]": 4,
    "ALTER TABLE {table} DROP {column}{cascade}": 1.5,
    "ALTER TABLE {table} RENAME [{n} TO {number}|{t} TO {text}|CONSTRAINT {constraint} TO {fresh}]": 2,
    "ALTER TABLE {table} ALTER {n} [TYPE {integer}[| USING {n} + 1]|SET DEFAULT {constant}]": 3,
    "ALTER TABLE {table} ALTER {column} [SET NOT NULL|DROP NOT NULL|DROP DEFAULT]": 2,
    "ALTER TABLE {table} ADD [|CONSTRAINT {fresh} ][PRIMARY KEY ({column})|UNIQUE ({column})|CHECK ({condition})"
    "|FOREIGN KEY ({n}) REFERENCES {parent}{action}[|| NOT VALID]]": 4,
    "ALTER TABLE {table} [DROP CONSTRAINT {constraint}{cascade}|VALIDATE CONSTRAINT {constraint}]": 1.5,
    "CREATE [|UNIQUE ]INDEX [|{fresh} ]ON {table} ({key})[|| INCLUDE ({column})][|| WHERE {condition}]": 3,
    "[ALTER INDEX {index} RENAME TO {fresh}|REINDEX TABLE {table}|CREATE INDEX ON {stored} ({column})]": 1.5,
    "ALTER TABLE {table} [DISABLE|DISABLE|ENABLE] TRIGGER ALL": 1.5,
    "DROP {object}{cascade}": 3,
    "COMMENT ON [{object}|{object}|COLUMN {source}.{column}|CONSTRAINT {constraint} ON {table}|SCHEMA {schema}]"
    " IS [{label}|{label}|NULL]": 2,
    "GRANT {granted} TO {grantee}": 10,
    "REVOKE {granted} FROM {grantee}": 5,
    "GRANT [SELECT|SELECT|INSERT|UPDATE] ({column}[|, {column}]) ON {table} TO {grantee}": 5,
    "REVOKE [SELECT|INSERT|UPDATE] ({column}) ON {table} FROM {grantee}": 1,
    "[GRANT {role} TO {role}|REVOKE {role} FROM {role}]": 1.5,
    "{whose} [GRANT [{rights} ON TABLES|USAGE ON SEQUENCES] TO|REVOKE [SELECT|INSERT] ON TABLES FROM] {grantee}": 2,
    "INSERT INTO {table} {row}[||| RETURNING {column}| ON CONFLICT DO NOTHING]": 14,
    "INSERT INTO {table} {row} ON CONFLICT (n1) DO UPDATE SET {n} = {digit}": 1,
    "UPDATE {table} SET {n} = [{constant}|DEFAULT][| WHERE {condition}]": 2,
    "DELETE FROM {table} WHERE [{n} = {digit}|false]": 2,
    "MERGE INTO {table} USING (SELECT {digit} AS k) given ON {n} = k WHEN MATCHED THEN [DELETE|UPDATE SET {n} = k]": 1,
    "TRUNCATE {table}[| RESTART IDENTITY]{cascade}": 0.7,
    "{query}": 4,
    "SELECT {columns} FROM {table} FOR [UPDATE|SHARE]": 1,
    "SELECT [nextval('{sequence}')|'{source}'::regclass|to_regclass('{source}')|pg_table_size('{table}')"
    "|'{enum}'::regtype|has_table_privilege('{source}', 'SELECT')] IS NULL": 3,
    "PREPARE p ([{enum}|{domain}]) AS SELECT $1 IS NULL; DEALLOCATE p": 0.5,
}

# Every sixth seed has these too.
PUBLICATIONS = {
    "CREATE PUBLICATION [p1|p2|p3][| FOR ALL TABLES| FOR TABLE {table}| FOR TABLE {source}, {parent}]"
    "[|| WITH (publish = 'insert, truncate')]": 12,
    "ALTER PUBLICATION [p1|p2] [ADD|ADD|SET|DROP] TABLE {table}": 12,
    "ALTER PUBLICATION [p1|p2] [SET (publish = '[insert|update, delete]')|OWNER TO {role}|RENAME TO [p2|p3]]": 5,
    "COMMENT ON PUBLICATION [p1|p2] IS {label}": 2,
    "DROP PUBLICATION [|IF EXISTS ][p1|p2|p3]": 2,
    "ALTER ROLE {role} [REPLICATION|NOREPLICATION]": 3,
}
