"""Makes up transactions that move keys and unique values about, for a subscriber to repeat."""

import random

from .definitions.author import choose

TABLES = """CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int, n int);
    CREATE UNIQUE INDEX ON t ((b % 50)) INCLUDE (n) WHERE n >= 0;
    CREATE TABLE u (id int PRIMARY KEY, a int UNIQUE NULLS NOT DISTINCT)"""

SOME = "[id = #|id = #|id BETWEEN # AND #|id % 2 = 0|true]"
# Each `#` is a small number. On a shrunk cluster, the statements for many rows are loads.
FORMS = {
    "INSERT INTO t VALUES (#, [#|NULL], [#|NULL], [0|0|-1]) ON CONFLICT DO NOTHING": 6,
    "INSERT INTO t VALUES (#, #, NULL, 0) ON CONFLICT (a) DO UPDATE SET [id|a|b] = #": 2,
    "INSERT INTO t SELECT g, [g|300 - g|NULL], NULL, 0 FROM generate_series(100, 200) g": 2,
    "INSERT INTO u VALUES (#, [#|NULL]) ON CONFLICT DO NOTHING": 3,
    "UPDATE [t|t|u] SET [id|a|a] = [#|#|NULL] WHERE id = #": 8,
    f"UPDATE t SET [a = a + 1|a = 9 - a|b = 9 - b|a = b, b = a] WHERE {SOME}": 4,
    f"UPDATE t SET [id = 9 - id|id = id + 1|n = -1 - n|n = n + 1] WHERE {SOME}": 4,
    "UPDATE t SET [a = 300 - a|id = 300 - id|n = n + 1] WHERE id >= 100": 2,
    "MERGE INTO t USING u ON t.id = u.id WHEN MATCHED THEN UPDATE SET a = u.a "
    "WHEN NOT MATCHED BY SOURCE THEN DELETE": 1,
    "DELETE FROM [t|t|u] WHERE [id|a] = #": 6,
    "DELETE FROM t WHERE id >= 100": 2,
    "[TRUNCATE u|ALTER TABLE u ALTER a TYPE int USING a + 1]": 0.3,
}


def transactions(seed, count):
    """Each is a list of statements, some of which will fail."""
    rng = random.Random(seed)

    def statement():
        [form] = rng.choices(list(FORMS), FORMS.values())
        return "".join(str(rng.randrange(10)) if own == "#" else own for own in choose(form, rng.choice))

    return [[statement() for _ in range(rng.choice([1, 2, 4, 8]))] for _ in range(count)]
