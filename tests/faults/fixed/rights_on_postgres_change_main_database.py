"""Statements that name the database postgres change the database leasegrid: a REVOKE locks its users out, and a new
owner can drop its tables. CONTROL=1 names a database that is really another."""

import asyncio
import os
import sys

import psycopg
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    def attempt(statement, **login):
        try:
            with psycopg.connect(c.url(1), autocommit=True, **login) as db:
                db.execute(statement)
            return "done"
        except psycopg.Error as error:
            return str(error)

    other = "scratch" if CONTROL else "postgres"
    assert await ask(c, 1, "CREATE DATABASE scratch") == []
    assert await ask(c, 1, "CREATE USER app PASSWORD 'x'; CREATE USER tester PASSWORD 'x'") == []
    assert await ask(c, 1, "CREATE TABLE orders (id int); INSERT INTO orders VALUES (1)") == []
    attempt(f"REVOKE CONNECT ON DATABASE {other} FROM PUBLIC", dbname=other)
    got = [attempt("SELECT 1", user="app", password="x")]
    attempt(f"ALTER DATABASE {other} OWNER TO tester", dbname=other)
    attempt("DROP SCHEMA public CASCADE", user="tester", password="x")
    got.append(await ask(c, 1, "SELECT * FROM orders"))
    return verdict(["done", [["1"]]], got, got == ["done", [["1"]]])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
