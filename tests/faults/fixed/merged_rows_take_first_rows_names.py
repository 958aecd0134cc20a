"""Whole rows of two subqueries that meet in UNION ALL, CASE or COALESCE all get the field names of one of them. So
to_json shows a phone number under the key "email". The control makes JSON of each before they meet."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
E, P = ("to_json(e)", "to_json(p)") if CONTROL else ("e", "p")
QUERY = f"""SELECT to_json(contact) FROM (SELECT 1 AS n, {E} AS contact FROM (SELECT 'a@b' AS email) e
UNION ALL SELECT 2, {P} FROM (SELECT '555' AS phone) p) contacts ORDER BY n"""
EXPECTED = [['{"email":"a@b"}'], ['{"phone":"555"}']]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        got = await ask(c, 1, QUERY)
        return verdict(f"{EXPECTED}, as in PostgreSQL 18, or a refusal", got, got == EXPECTED or "0A000" in got)


sys.exit(asyncio.run(main()))
