"""A short SELECT can run for minutes on a node's core thread, so that the node answers nobody, is taken for dead,
and cannot be told to cancel it. Case 1 needs no privilege: LIKE is not among the functions that move a session off
that thread. Case 2 calls one that is, but in the value that a key is compared with, where the planner does not
look."""

import asyncio
import os
import sys

import psycopg
from lib import ask, cluster, takeovers, verdict

CONTROL = os.environ.get("CONTROL") == "1"
LIKES = " OR ".join(f"'b'::char(2000000) LIKE $1 || '{i}'" for i in range(30))
SLOW = "sign(1e-1000 ^ -20000)::int"
# The controls do the same work where the node knows it for slow.
CASES = {
    2: (f"SELECT {LIKES}" + " OR 'a' ~ 'b'" * CONTROL, [b"%" + b"_" * 100]),
    3: (f"SELECT {SLOW} FROM t WHERE id = 1" if CONTROL else f"SELECT 1 FROM t WHERE id = {SLOW}", []),
}


async def main():
    with cluster("--threads 1 --memory-mib 256 --row-cache-mib 32", 8) as c:
        await ask(
            c,
            1,
            "CREATE USER guest PASSWORD 'pw'; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT SELECT ON t TO guest",
        )
        guests = []
        for node, (sql, params) in CASES.items():
            guests.append(
                psycopg.connect(host="127.0.0.1", port=c.addr(node)[1], user="guest", password="pw", dbname="leasegrid")
            )
            guests[-1].pgconn.prepare(b"s", sql.encode())
            guests[-1].pgconn.send_query_prepared(b"s", params)
            guests[-1].pgconn.flush()
        await asyncio.sleep(1)
        answers = await asyncio.gather(*(ask(c, node, "SELECT 1", 3) for node in CASES))
        return verdict(
            "both nodes answer SELECT 1, and none is taken for dead",
            f'{answers}, {takeovers(c)} verdicts of "down"',
            all(answer == [["1"]] for answer in answers),
        )


sys.exit(asyncio.run(main()))
