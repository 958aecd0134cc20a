"""A copy that is built from a feed equals its tables, after every kind of large write and of fault."""

import asyncio
import sys

from feed import check

LOAD = "INSERT INTO parcels (id, n, pad) SELECT g, 0, repeat(md5(g::text), 16) FROM generate_series(1, 150000) g"
STEPS = [
    LOAD,
    "ALTER TABLE parcels ADD COLUMN weight int DEFAULT 7",
    "UPDATE parcels SET n = n + 1 WHERE id > 0",
    "ALTER TABLE parcels ALTER COLUMN n TYPE numeric USING n * 2",
    "TRUNCATE parcels",
    LOAD,
    "ALTER TABLE parcels RENAME COLUMN weight TO grams",
    "UPDATE parcels SET id = id + 1000000 WHERE id BETWEEN 1 AND 1000000",
    "CREATE INDEX IF NOT EXISTS by_n ON parcels (n)",
    "CREATE INDEX IF NOT EXISTS by_grams ON parcels (grams)",
    "DELETE FROM parcels WHERE id > 1010000",
    "ALTER TABLE parcels DROP COLUMN pad",
]
FAULTS = ["kill", "pause", "drain", "kill the reader", "kill two", "pause", "kill all"] * 2
sys.exit(asyncio.run(check(FAULTS, STEPS, {"c": 600_000, "u": 150_000, "d": 290_000, "t": 2})))
