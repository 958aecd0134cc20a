"""Writes to three generations of tables, whose foreign keys have random actions, and perhaps indexes."""

from ..scenario import Scenario, Statement

ACTIONS = ("NO ACTION", "RESTRICT", "SET DEFAULT", *["SET NULL"] * 2, *["CASCADE"] * 4)
# Rows with the id 0 are the defaults' parents.
TABLES = """
    CREATE TABLE fk_top (id int PRIMARY KEY, code text UNIQUE, n int, up int DEFAULT 0 REFERENCES fk_top {});
    CREATE TABLE fk_mid (id bigint PRIMARY KEY, n int, up int2 DEFAULT 0 REFERENCES fk_top {},
        code varchar(9) DEFAULT 'c0' REFERENCES fk_top (code) {}, UNIQUE (n, id));
    CREATE TABLE fk_low (id int, up int DEFAULT 0, n int DEFAULT 0,
        FOREIGN KEY (up, n) REFERENCES fk_mid (id, n) {} {});
    INSERT INTO fk_top SELECT g, 'c' || g, g % 7, nullif(g / 3, 1) FROM generate_series(0, 90) g;
    INSERT INTO fk_mid SELECT g, g % 7, nullif(g * 2 % 61, 8), 'c' || g % 31 FROM generate_series(0, 90) g;
    INSERT INTO fk_low SELECT g, g * 3 % 80, g * 3 % 80 % 7 FROM generate_series(0, 60) g
"""
INDEXES = ("fk_top (up)", "fk_mid (up)", "fk_mid (code)", "fk_low (up, n)", "fk_low (n)")
NAMES = ("fk_top", "fk_mid", "fk_low")


def write(rng):
    def pick(*choices):
        return rng.choice(choices)

    def id():
        return rng.randrange(1, 95)

    table, parent, low = pick(*NAMES), pick(*NAMES[:2]), id()
    where = pick(f"id = {id()}", f"id = {id()}", f"id IN ({id()}, {id()})", f"id BETWEEN {low} AND {low + 4}")
    wide = pick(where, where, "id % 3 = 1", f"n = {rng.randrange(1, 7)}", "id > 0")
    new = rng.randrange(100, 900)
    return pick(
        f"DELETE FROM {parent} WHERE {where}",
        f"DELETE FROM {table} WHERE {where}",
        f"UPDATE {parent} SET id = id + 1000 WHERE id < 1000 AND {where}",
        f"UPDATE {parent} SET id = -id WHERE {wide}",
        f"UPDATE {parent} SET id = -id WHERE id < 0",
        f"UPDATE {parent} SET code = {pick('NULL', 'upper(code)', 'lower(code)', 'code')} WHERE {wide}",
        f"UPDATE {table} SET n = {pick('n + 1', 'n', 'NULL')} WHERE {pick(where, wide)}",
        f"UPDATE {table} SET up = {pick(id(), id(), 'NULL', 'up')} WHERE {where}",
        f"INSERT INTO {table} (id, up, n) VALUES ({new}, {pick(low, low, new, 'NULL')}, {low % 7})",
        f"INSERT INTO fk_top (id, up) VALUES ({new}, {new + 1}), ({new + 1}, {id()})",
        f"INSERT INTO fk_low SELECT id, id, n FROM fk_mid WHERE {wide}",
        f"INSERT INTO {parent} (id, up) VALUES ({id()}, {id()}) ON CONFLICT (id) DO "
        + pick("NOTHING", "UPDATE SET up = excluded.up", f"UPDATE SET id = {new}"),
    )


def tables(rng, timings=("",)):
    rules = [f"ON DELETE {rng.choice(ACTIONS)} ON UPDATE {rng.choice(ACTIONS)} {rng.choice(timings)}" for _ in range(4)]
    return TABLES.format(*rules[:3], rng.choice(["", "MATCH FULL"]), rules[3])


def indexes(rng):
    return tuple(f"CREATE INDEX ON {index}" for index in INDEXES if rng.random() < 0.5)


def scenario(rng):
    return Scenario(
        f"TABLE {', '.join(NAMES)}",
        tables(rng),
        tuple(Statement(write(rng) + " RETURNING id" * rng.randrange(2)) for _ in range(30)),
        indexes=indexes(rng),
        contents=tuple(f"TABLE {name}" for name in NAMES),
        # A statement may break several constraints, and PostgreSQL names that of the row which it comes to first.
        error_kind=lambda state: state[:2],
        topic="foreign keys",
    )
