"""An insert waits behind LOCK TABLE inside its BEFORE trigger, which updates the same table. Only the trigger's
statement starts again. The insert keeps the snapshot and the serial value that it had before the lock's holder
committed, and so repeats that holder's numbers. PostgreSQL 18 gives the row (3, 3).

CONTROL=1 has no trigger."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

SCHEMA = """
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), serial_no serial, no int, is_last bool DEFAULT true);
INSERT INTO invoices (no) VALUES (1);
CREATE FUNCTION unmark() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE invoices SET is_last = false WHERE is_last; RETURN NEW; END $$
"""
TRIGGER = "CREATE TRIGGER unmark BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION unmark()"


async def main(c):
    locker, writer, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await locker.q(SCHEMA)
    if os.environ.get("CONTROL") != "1":
        await locker.q(TRIGGER)
    await locker.q("BEGIN; LOCK TABLE invoices IN EXCLUSIVE MODE")
    waiter = asyncio.create_task(writer.q("INSERT INTO invoices (no) SELECT max(no) + 1 FROM invoices"))
    while not waiter.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)
    await locker.q(
        "INSERT INTO invoices (serial_no, no) VALUES (2, 2); SELECT setval('invoices_serial_no_seq', 2); COMMIT"
    )
    try:
        await waiter
    except PgError as error:
        assert error.code == "40001", error
    rows = await watcher.q("SELECT serial_no, no FROM invoices ORDER BY 1, 2")
    is_right = all(len({row[column] for row in rows}) == len(rows) for column in (0, 1))
    return verdict("no number twice, as in [['1', '1'], ['2', '2'], ['3', '3']]", rows, is_right)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
