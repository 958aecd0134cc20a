"""Enums whose labels were added in a random order, domains, `inet` and generated columns."""

from ..scenario import Scenario, Statement

TABLES = """
    CREATE DOMAIN ut_count AS int DEFAULT 1 CHECK (VALUE BETWEEN 0 AND 40);
    CREATE TABLE ut_kinds (kind ut_kind PRIMARY KEY, n int);
    CREATE TABLE ut_items (id int PRIMARY KEY, kind ut_kind DEFAULT 'a', kinds ut_kind[], n ut_count, ip inet,
        twice int GENERATED ALWAYS AS (n * 2) STORED, code text GENERATED ALWAYS AS (id || host(ip)) STORED UNIQUE);
    INSERT INTO ut_kinds SELECT chr(97 + g)::ut_kind, g FROM generate_series(0, 5) g;
    INSERT INTO ut_items SELECT g, chr(97 + nullif(g % 9, 8))::ut_kind,
        ARRAY[chr(97 + g % 5), chr(97 + g % 7)]::ut_kind[],
        g % 11, (CASE WHEN g % 4 = 0 THEN 'a::' ELSE '10.' || g % 3 || '.0.' END || g || '/' || 8 + g % 25)::inet
        FROM generate_series(1, 120) g
"""
INDEXES = ("kind", "kind, n", "kinds", "ip", "twice")
LABELS = "abcdefgh"


def enum(rng):
    first, *rest = labels = rng.sample(LABELS, len(LABELS))
    added = (
        f"ALTER TYPE ut_kind ADD VALUE '{label}' {rng.choice(['BEFORE', 'AFTER'])} '{rng.choice(labels[:count])}'; "
        for count, label in enumerate(rest, 1)
    )
    return f"BEGIN; CREATE TYPE ut_kind AS ENUM ('{first}'); {''.join(added)}COMMIT;"


def statement(rng):
    def pick(*choices):
        return rng.choice(choices)

    def label():
        return f"'{pick(*LABELS)}'{pick('', '::ut_kind')}"

    id, op = rng.randrange(1, 140), pick("=", "=", "<>", "<", "<=", ">", ">=")
    ip = f"'10.{id % 3}.0.{id}/{pick(8, 16, 8 + id % 25)}'::inet"
    by_kind = pick(f"kind {op} {label()}", f"kind IN ({label()}, {label()})", f"kind BETWEEN {label()} AND {label()}")
    by_array = pick(f"{label()} {op} ANY (kinds)", "kinds @> ARRAY[kind]", f"kinds {op} '{{b,b}}'")
    by_ip = f"ip {pick(op, '<<', '<<=', '>>=', '&&')} {ip}"
    where = pick(by_kind, by_kind, by_array, by_ip, f"twice {op} {id % 22}", f"id = {id}", f"id = {id}")
    key = pick("kind", "kind", "kinds", "ip", "twice", "kind::text")
    change = pick(f"kind = {label()}", "n = i.n + 1", "n = i.n - 1", "n = DEFAULT", f"ip = {ip}", "n = i.twice")
    return pick(
        f"SELECT * FROM ut_items WHERE {where}",
        f"SELECT id, {key} FROM ut_items WHERE {where} ORDER BY 2 {pick('', 'DESC')}, id LIMIT 7",
        f"SELECT {key}, count(DISTINCT kind), min(kind), max(ip) FROM ut_items WHERE {where} GROUP BY 1 ORDER BY 1",
        f"SELECT id, rank() OVER (ORDER BY {key}), greatest(kind, {label()}), to_jsonb(kinds) FROM ut_items",
        f"SELECT kind, id, k.n FROM ut_kinds k {pick('', 'LEFT', 'FULL')} JOIN ut_items USING (kind) WHERE {by_kind}",
        f"SELECT kind FROM ut_kinds {pick('UNION', 'EXCEPT')} SELECT unnest(kinds) FROM ut_items WHERE {where}",
        f"SELECT * FROM ut_kinds WHERE {by_kind} ORDER BY kind",
        f"UPDATE ut_kinds SET n = n + 1 WHERE {by_kind} RETURNING kind::text",
        f"UPDATE ut_items i SET {change} WHERE {where} RETURNING *",
        f"UPDATE ut_items i SET {change} WHERE id = {id}",
        f"INSERT INTO ut_items (id, kind, ip) VALUES ({id + 100}, {label()}, {ip}) RETURNING *",
        f"INSERT INTO ut_items AS i (id, ip) VALUES ({id}, {ip}) ON CONFLICT (id) DO UPDATE SET {change} RETURNING *",
    )


def scenario(rng):
    return Scenario(
        "TABLE ut_items, ut_kinds; TYPE ut_kind, ut_count",
        enum(rng) + TABLES,
        tuple(Statement(statement(rng)) for _ in range(30)),
        indexes=tuple(f"CREATE INDEX ON ut_items ({index})" for index in INDEXES if rng.random() < 0.5),
        contents=("TABLE ut_items", "TABLE ut_kinds"),
        topic="user types",
    )
