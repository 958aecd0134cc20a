"""A copy that is built from a feed equals its tables, after a load, a change of definition, a kill and a pause."""

import asyncio
import sys

from feed import check

STEPS = [
    "INSERT INTO parcels SELECT g, 0, repeat(md5(g::text), 32) FROM generate_series(1, 20000) g",
    "ALTER TABLE parcels ADD COLUMN weight int DEFAULT 7",
    "DELETE FROM parcels WHERE id > 19000",
]
sys.exit(asyncio.run(check(["kill", "kill the reader", "pause"], STEPS, {"c": 20_000, "u": 1, "d": 1000})))
