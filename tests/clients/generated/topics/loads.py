"""Writes of a few dozen rows, which a shrunk cluster takes for loads and whole ranges, and statements that follow them.

No statement gives a row a key or a unique value that it takes from another, since their order would then matter."""

from ..scenario import Scenario, Statement

TABLES = """
    CREATE TABLE lo_items (id int PRIMARY KEY, code int UNIQUE, kind int, n int CHECK (n < 900));
    INSERT INTO lo_items SELECT g, g, g % 5, g % 11 FROM generate_series(1, 100) g
"""
REFILL = "INSERT INTO lo_items SELECT g, g, g % 5, 1 FROM generate_series(1, 100) g ON CONFLICT DO NOTHING"


def scenario(rng):
    def pick(*choices):
        return rng.choice(choices)

    def where():
        id = rng.randrange(1, 100)
        return pick("true", f"id > {id // 2}", f"id BETWEEN {id // 4} AND {id}", f"id = {id}", f"kind <> {id % 5}")

    def fresh():
        return 1000 * next(thousands)

    def insert(first, count):
        return (
            f"INSERT INTO lo_items SELECT g, g + {fresh()}, g % 4, 7 FROM generate_series({first}, {first + count}) g"
        )

    def sure_write():
        first, count = rng.randrange(1, 60), pick(2, 40)
        return pick(
            f"DELETE FROM lo_items WHERE {where()}",
            f"UPDATE lo_items SET {pick('n = n + 1', 'kind = n % 3', f'code = id + {fresh()}000')} WHERE {where()}",
            f"UPDATE lo_items SET id = id + {fresh()} WHERE id < 1000 AND {where()}",
            insert(fresh(), count),
            f"DELETE FROM lo_items WHERE id BETWEEN {first} AND {first + pick(count, 50)}; {insert(first, count)}",
        )

    def unsaved():
        steps = [pick("{}", "{}", "SAVEPOINT s; {}; ROLLBACK TO s") for _ in range(rng.randrange(4))]
        return "; ".join(step.format(sure_write()) for step in steps)

    def statement():
        first, code = pick(rng.randrange(1, 120), fresh()), fresh()
        lines = "".join(f"{id}\t{code + id % 1000}\t{id % 3}\t5\n" for id in range(first, first + pick(3, 40)))
        return pick(
            sure_write().partition(";")[0],
            sure_write().partition(";")[0],
            insert(first, 30),
            insert(first, 30) + " ON CONFLICT (id) DO UPDATE SET kind = 9",
            f"COPY lo_items FROM STDIN /*{lines}*/",
            f"UPDATE lo_items SET n = n + {pick(1, 890)} WHERE {where()}",
            f"INSERT INTO lo_items SELECT id + {fresh()}, NULL, kind, n FROM lo_items WHERE id < 1000",
            f"SELECT * FROM lo_items WHERE {pick('kind = 2', 'n IN (5, 7)', f'code = {first}')}"
            + pick("", " FOR UPDATE"),
            "SELECT kind, count(*), min(code) FROM lo_items WHERE kind < 3 GROUP BY 1",
        )

    thousands = iter(range(1, 2000))
    return Scenario(
        "TABLE lo_items",
        TABLES,
        tuple(Statement(statement(), saved=pick("", REFILL), unsaved=unsaved()) for _ in range(15)),
        indexes=tuple(f"CREATE INDEX ON lo_items {own}" for own in ("(kind)", "(n) WHERE n > 4") if rng.random() < 0.5),
        contents=(
            "TABLE lo_items",
            "SELECT id FROM lo_items WHERE kind = 1",
            "SELECT code FROM lo_items WHERE code < 9",
        ),
        topic="loads",
    )
