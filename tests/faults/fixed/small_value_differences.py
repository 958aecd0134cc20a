"""Answers that silently differ from PostgreSQL 18's and are not in the table of docs/types.md. Each has a cause of
its own: see the note."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        cases = [  # the query, one beside it for the control, and PostgreSQL's answer to both
            (
                "to_timestamp(1700000000 + 2 * 0.1234567::float8)",
                "timestamptz '2023-11-14 22:13:20.246913+00'",
                "2023-11-14 22:13:20.246913+00",
            ),
            ("degrees(1e308)", "1e308::float8 * 57", "22003"),
            ("avg(x) FROM (VALUES (5e-324::float8), (0), (0)) v(x)", "avg(x) FROM (VALUES (0::float8), (0)) v(x)", "0"),
            ("-id FROM t WHERE id IN (1, 2) ORDER BY - -1", "-id FROM t WHERE id IN (1, 2) ORDER BY 1", "-2"),
            ("cbrt(100)", "4.641588833612778::float8", "4.641588833612778"),
            ("1e-10 ^ 1.5", "0.0000000000000010000000000000000", "0.0000000000000010000000000000000"),
            ("row(row(NULL::int), 1) = row(row(1), 1)", "row(row(2), 1) = row(row(1), 1)", "f"),
            ("""'[1, 2]'::jsonb #>> '{" 1"}'""", "'[1, 2]'::jsonb #>> '{1}'", "2"),
            (r"""'"\u0000"'::json""", r"""'"\u0000"'::text""", r'"\u0000"'),
            (r"""('{\ }'::text[])[1]""", """('{" "}'::text[])[1]""", " "),
            ("octet_length('a  '::bpchar)", "octet_length('a  '::char(3))", "3"),
        ]
        await conn.q("SET TIME ZONE 'UTC'")
        got, expected = [], []
        for query, control, right in cases:
            said = await answer(conn, "SELECT " + (control if CONTROL else query))
            if (said := said if isinstance(said, str) else said[0][0]) != right:
                got.append((query, said))
                expected.append((query, right))
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
