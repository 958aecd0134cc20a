"""numeric ^ with a small base and a large negative exponent builds a power of ten with hundreds of millions of
digits, in one call that notices no statement_timeout, cancel, termination or closed connection. A node has at most
four threads for all its heavy statements, so four such SELECTs, by a role with no privileges, stop every COPY,
view, DDL and larger result on that node until it is restarted."""

import asyncio
import os
import sys

import psycopg
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 6) as c:
        await ask(
            c,
            1,
            "CREATE USER guest PASSWORD 'pw'; CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT * FROM t",
        )
        guests = [
            psycopg.connect(
                host="127.0.0.1",
                port=c.addr(2)[1],
                user="guest",
                password="pw",
                dbname="leasegrid",
                autocommit=True,
                options="-c statement_timeout=1s",
            )
            for _ in range(4)
        ]
        for guest in guests:
            guest.pgconn.send_query(b"SELECT 1e-1000 ^ " + (b"-2" if CONTROL else b"-100000"))
            guest.pgconn.flush()
            await asyncio.sleep(0.5)
        await asyncio.sleep(2)
        await ask(c, 1, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'guest'")
        for guest in guests:
            guest.close()
        await asyncio.sleep(15)
        left = await ask(c, 1, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'guest'")
        tries = ["SELECT count(*) FROM v", "CREATE TABLE u (id int)", "SELECT generate_series(1, 100000)"]
        answers = await asyncio.gather(*(ask(c, 2, sql, 10) for sql in tries))
        stuck = [sql for sql, answer in zip(tries, answers, strict=False) if isinstance(answer, str)]
        return verdict(
            "15 s after timeout, termination and disconnection no session is left, and the node runs statements",
            f"{left} sessions left; no answer to {stuck}; status healthy: {c.status(1)['healthy']}",
            left == [["0"]] and not stuck,
        )


sys.exit(asyncio.run(main()))
