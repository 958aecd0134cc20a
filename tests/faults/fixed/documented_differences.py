"""Cases that 0.2.0's manual listed under "These give another answer", where PostgreSQL 18 has one definite answer.
The control asks a query beside each, which has the same answer."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [  # the query, one beside it for the control, and PostgreSQL's answer to both
    ("coalesce('a'::char(3), 'b'::char(5))", "coalesce('a'::char(3), 'b'::char(3))", "a  "),
    (
        "CASE WHEN g > 0 THEN 1 ELSE 1 / 0 END FROM generate_series(1, 1) g",
        "CASE WHEN g < 0 THEN 1 ELSE 1 / 0 END FROM generate_series(1, 1) g",
        "22012",
    ),
    ("date '300000-01-01' > timestamp '2027-01-01'", "date '3000-01-01' > timestamp '2027-01-01'", "t"),
    ("timestamp '2027-01-01 256161'", "timestamp '2027-01-02 020201'", "2027-01-02 02:02:01"),
    ("date '2027-366'", "date '2028-001'", "2028-01-01"),
    ("interval '10:00 1.5 days'", "interval '10:00 1 day'", "1 day 10:00:00"),
    ("""'{"a": {"b": 1}, "a": {"c": 2}}'::json #>> '{a,b}'""", """'{"a": {"b": 1}}'::json #>> '{a,b}'""", "1"),
    ("pg_typeof(pg_typeof(1))", "'regtype'", "regtype"),
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        got, expected = [], []
        for query, control, right in CASES:
            try:
                said = await conn.one("SELECT " + (control if CONTROL else query))
            except PgError as e:
                said = e.code
            if said != right:
                got.append((query, said))
                expected.append((query, right))
        return verdict(f"{expected}, as in PostgreSQL 18", got, not got)


sys.exit(asyncio.run(main()))
