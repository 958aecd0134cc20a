"""Statements that delete, renumber and insert parents and children at once, so that the order of actions matters."""

from dataclasses import replace

from ..scenario import Scenario, Statement

ACTIONS = ("NO ACTION", "RESTRICT", *["SET DEFAULT"] * 3, *["SET NULL"] * 7, *["CASCADE"] * 14)
# A row of the last table is reached by two ways. The defaults' parents can go like any other.
TABLES = """
    CREATE TABLE ca_top (id int PRIMARY KEY, code numeric UNIQUE, up numeric DEFAULT 1 REFERENCES ca_top (code) {});
    CREATE TABLE ca_mid (id int PRIMARY KEY, code numeric UNIQUE REFERENCES ca_top (code) {},
        up numeric DEFAULT 4 REFERENCES ca_top (code) {});
    CREATE TABLE ca_low (id int PRIMARY KEY, code numeric DEFAULT 2 REFERENCES ca_mid (code) {},
        up numeric DEFAULT 6 REFERENCES ca_top (code) {})
"""
NAMES = ("ca_top", "ca_mid", "ca_low")
IDS = range(1, 9)


def on_new_rows(rng, statement):
    def rows(ids):
        return ", ".join(f"({id}, {id}, {rng.choice([rng.choice(IDS), 'NULL'])})" for id in ids)

    filled = zip(NAMES, (IDS, IDS[:6], IDS[:5]), strict=True)
    inserts = "; ".join(f"INSERT INTO {name} VALUES {rows(ids)}" for name, ids in filled)
    deletes = "DELETE FROM ca_low; DELETE FROM ca_mid; UPDATE ca_top SET up = NULL; DELETE FROM ca_top"
    # In an empty file, PostgreSQL keeps the rows in the order of their keys, as Leasegrid does.
    return replace(statement, saved=f"{deletes}; {inserts}", saved_reference=f"TRUNCATE ca_top CASCADE; {inserts}")


def changes(rng, reuses):
    """Some rising ids, each with its new code, or None for a delete. With `reuses`, a freed code may be taken again."""
    freed = []
    for id in sorted(rng.sample(IDS, rng.randrange(2, 5))) + [20] * rng.randrange(2):
        if reuses and freed and rng.random() < 0.6:
            code = freed.pop(rng.randrange(len(freed)))
        else:
            code = rng.choice([None, 10 + id]) if id in IDS else id
        freed.append(id)
        yield id, code


def merge(rng):
    source = ", ".join(f"({id}, {code or 'NULL::numeric'})" for id, code in changes(rng, reuses=True))
    sql = (
        f"MERGE INTO ca_top t USING (VALUES {source}) s (id, code) ON t.id = s.id"
        " WHEN MATCHED AND s.code IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET code = s.code"
        f" WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.code, {rng.choice([*IDS, 'NULL'])})"
    )
    # No hash join can serve that condition, so PostgreSQL keeps the order of the source.
    return Statement(sql, reference=sql.replace("t.id = s.id", "(t.id = s.id) IS TRUE"), needs_one_worker=True)


def writes_in_with(rng):
    """PostgreSQL keeps their order only if each reads the one before."""
    is_chain, writes = rng.randrange(2), []
    for id, code in changes(rng, reuses=is_chain):
        if id not in IDS:
            writes.append(f"INSERT INTO ca_top SELECT {id}, {code}, NULL WHERE true")
        else:
            writes.append((f"UPDATE ca_top SET code = {code}" if code else "DELETE FROM ca_top") + f" WHERE id = {id}")
    if rng.randrange(3):
        child = f"INSERT INTO {rng.choice(NAMES)} SELECT 30, NULL, {rng.choice(IDS)} WHERE true"
        writes.insert(rng.randrange(len(writes) + 1), child)
    *first, last = (
        write + f" AND (SELECT count(*) FROM w{place - 1}) >= 0" * bool(is_chain and place)
        for place, write in enumerate(writes)
    )
    queries = ", ".join(f"w{place} AS ({write} RETURNING 1)" for place, write in enumerate(first))
    return Statement(f"WITH {queries} {last}")


def several_rows(rng):
    write = rng.choice(["DELETE FROM ca_top", "UPDATE ca_top SET code = -code", "UPDATE ca_top SET code = code * 1.0"])
    return Statement(f"{write} WHERE id IN {tuple(rng.sample(IDS, 3))}")


def scenario(rng):
    kinds = rng.choices([merge, writes_in_with, several_rows], [2, 2, 1], k=12)
    return Scenario(
        f"TABLE {', '.join(NAMES)}",
        TABLES.format(*(f"ON DELETE {rng.choice(ACTIONS)} ON UPDATE {rng.choice(ACTIONS)}" for _ in range(5))),
        tuple(on_new_rows(rng, kind(rng)) for kind in kinds),
        contents=tuple(f"TABLE {name}" for name in NAMES),
        error_kind=lambda state: state[:2],
        topic="cascades",
    )
