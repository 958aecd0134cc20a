"""A transaction inserts a customer's order. Another then changes that customer's email. The first adds a foreign key on
emails, and inserts a row with the one that it then sees, which must be accepted. If emails are unique from the start,
the change waits, as in PostgreSQL. Otherwise the first transaction makes them so."""

import asyncio
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

UNIQUE = "ALTER TABLE customers ADD UNIQUE (email);"


async def play(c, before, after):
    a = await connect(c, 1)
    await a.q("DROP TABLE IF EXISTS customers, letters, orders")
    await a.q("CREATE TABLE customers (id int PRIMARY KEY, email text); CREATE TABLE letters (email text)")
    await a.q(f"{before} CREATE TABLE orders (customer int REFERENCES customers)")
    await a.q("INSERT INTO customers VALUES (1, 'old')")
    await a.q("BEGIN; INSERT INTO orders VALUES (1)")
    change = asyncio.create_task(ask(c, 2, "UPDATE customers SET email = 'new' WHERE id = 1", 60))
    while not change.done() and not await ask(c, 1, "SELECT 1 FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)
    await a.q(f"{after} ALTER TABLE letters ADD FOREIGN KEY (email) REFERENCES customers (email)")
    try:
        got = await a.q("INSERT INTO letters SELECT email FROM customers WHERE id = 1")
    except PgError as error:
        got = str(error)
    await a.q("ROLLBACK")
    return [got, await change]


async def main(c):
    got = await play(c, UNIQUE, "") + await play(c, "", UNIQUE)
    return verdict("no error", got, got == [[]] * 4)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
