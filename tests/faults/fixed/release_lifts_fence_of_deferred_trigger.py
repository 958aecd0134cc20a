"""A holder inserts a row whose deferred trigger updates the leased row. Its lease runs out, and a successor updates
that row. The first then releases its lease and commits, and the trigger overwrites the successor's update.

With CONTROL=1 the trigger is not deferred, and the commit fails with 55L01."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

WHEN = "IMMEDIATE" if os.environ.get("CONTROL") == "1" else "DEFERRED"
SCHEMA = f"""
CREATE TABLE stock (id int PRIMARY KEY, n int);
INSERT INTO stock VALUES (1, 0);
CREATE TABLE counts (id int PRIMARY KEY, n int);
CREATE FUNCTION store() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE stock SET n = NEW.n WHERE id = NEW.id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER store AFTER INSERT ON counts DEFERRABLE INITIALLY {WHEN} FOR EACH ROW EXECUTE FUNCTION store()
"""


async def main(c):
    stale, successor = await connect(c, 1), await connect(c, 2)
    await successor.q(SCHEMA)
    await stale.q("SELECT lease_acquire('stock', 1)")
    seen = int(await stale.one("SELECT n FROM stock WHERE id = 1"))
    await stale.q("BEGIN")
    await stale.q(f"INSERT INTO counts VALUES (1, {seen + 1})")
    # This waits until the first lease has run out.
    await successor.q("SELECT lease_acquire('stock', 1, wait => '60s')")
    await successor.q("UPDATE stock SET n = n + 100 WHERE id = 1 RETURNING lease_release()")
    try:
        await stale.q("SELECT lease_release()")
        await stale.q("COMMIT")
        outcome = stale.tag
    except PgError as error:
        outcome = error.code
    got = (outcome, await successor.one("SELECT n FROM stock"))
    return verdict(("55L01", "100"), got, got[1] == "100")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
