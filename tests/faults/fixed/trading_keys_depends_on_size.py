"""One UPDATE moves each row to its neighbour's key or unique value. That must work for 3,000 rows as it does for ten,
with their index entries and children, and a real duplicate must still fail."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster


async def trade(c, n):
    steps = [
        ("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, kind int, was int); CREATE INDEX ON t (kind)", []),
        ("CREATE TABLE child (id int PRIMARY KEY REFERENCES t ON UPDATE CASCADE, was int)", []),
        (f"INSERT INTO t SELECT g, g, 7, g FROM generate_series(1, {n}) g", []),
        ("INSERT INTO child SELECT id, id FROM t", []),
        ("UPDATE t SET id = id + 1", []),
        (f"UPDATE t SET code = {n + 1} - code", []),
        (f"UPDATE t SET id = least(id + 1, {n + 1})", "ERROR 23505"),
        (f"UPDATE t SET id = id + 1 WHERE id <= {n}", "ERROR 23505"),
        (f"UPDATE t SET code = CASE WHEN was IN (1, {n // 2}) THEN 1 ELSE -code END", "ERROR 23505"),
        (f"SELECT count(*) FROM t WHERE id = was + 1 AND code = {n + 1} - was", [[str(n)]]),
        ("SELECT count(*), min(id) FROM t WHERE kind = 7", [[str(n), "2"]]),
        ("SELECT was FROM t WHERE code = 1", [[str(n)]]),
        ("SELECT count(*) FROM child WHERE id = was + 1", [[str(n)]]),
        ("DROP TABLE child, t", []),
    ]
    answers = [(sql, wanted, await ask(c, 1, sql)) for sql, wanted in steps]
    return [(n, sql, got) for sql, wanted, got in answers if not str(got).startswith(str(wanted))]


with shared_cluster() as c:
    wrong = asyncio.run(trade(c, 10)) + asyncio.run(trade(c, 3000))
sys.exit(verdict("no wrong answer", wrong, not wrong))
