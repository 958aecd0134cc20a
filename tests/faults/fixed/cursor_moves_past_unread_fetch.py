"""A counted FETCH under a row limit has its own rows, whatever happens to its cursor before they are read, and the cursor
goes on after them, whatever happens to the FETCH."""

import asyncio
import sys

from lib import connect, verdict
from pg import _frame
from shared import shared_cluster

ROWS = 30000
REST = list(range(3, 20001))
CLOSE_CURSOR, CLOSE_FETCH = _frame(b"C", b"Pk\0"), _frame(b"C", b"Pp\0")


def query(sql):
    return _frame(b"Q", sql.encode() + b"\0")


def execute(portal, rows):
    return _frame(b"E", portal + b"\0" + rows.to_bytes(4, "big")) + _frame(b"S", b"")


CASES = [  # after two rows of FETCH 20000: requests, and the rows of each
    [(execute(b"p", 3), [3, 4, 5]), (execute(b"p", 0), REST[3:]), (execute(b"p", 0), []), (query("FETCH k"), [20001])],
    [(query("FETCH k"), [20001]), (execute(b"p", 0), REST), (query("FETCH k"), [20002])],
    [(execute(b"k", 1), [20001]), (execute(b"p", ROWS), REST)],
    [(query("CLOSE k"), []), (execute(b"p", 0), REST)],
    [(CLOSE_CURSOR + execute(b"p", 0), REST)],
    [(CLOSE_FETCH + query("FETCH k"), [20001])],
    [(query("ROLLBACK TO s; FETCH k"), [20001])],
    [(query("COMMIT"), []), (query("FETCH k"), [20001])],
]


async def rows_of(conn, request):
    conn.w.write(request)
    rows = []
    while (message := await conn._next())[0] != b"Z":
        assert message[0] != b"E", message
        if message[0] == b"D":
            rows.append(int(message[1][6:]))
    return rows


async def wrong_cases(conn):
    wrong = []
    for number, case in enumerate(CASES):
        await conn.q(f"BEGIN; DECLARE k CURSOR WITH HOLD FOR SELECT generate_series(1, {ROWS}); SAVEPOINT s")
        fetch = _frame(b"P", b"\0FETCH 20000 k" + bytes(3)) + _frame(b"B", b"p" + bytes(8)) + execute(b"p", 2)
        for request, right in [(fetch, [1, 2]), *case]:
            if (rows := await rows_of(conn, request)) != right:
                wrong.append((number, request, len(rows), rows[:3]))
        await conn.q("ROLLBACK; CLOSE ALL")
    return wrong


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        wrong = await wrong_cases(await connect(c, 1))
        return verdict("the rows of PostgreSQL 18", wrong, not wrong)


sys.exit(asyncio.run(main()))
