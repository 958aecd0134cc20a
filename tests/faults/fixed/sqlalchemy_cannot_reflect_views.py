"""SQLAlchemy cannot reflect a view: `inspect(engine).get_columns(view)`, `Table(view, autoload_with=..)` and
`MetaData.reflect(views=True)` fail with `42P01 relation "v" does not exist`. Its query calls pg_get_serial_sequence
in a subquery under a CASE that is true only for identity columns. Leasegrid computes the subquery's join key for
every row in spite of the CASE, and its pg_get_serial_sequence knows no views. PostgreSQL gives the columns."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

KIND = "TABLE" if os.environ.get("CONTROL") else "VIEW"
# The part of SQLAlchemy 2's column query that matters.
REFLECT = """SELECT a.attname, CASE WHEN a.attidentity != '' THEN (SELECT json_build_object('start', s.seqstart) FROM pg_catalog.pg_sequence s
    WHERE a.attidentity != '' AND s.seqrelid = CAST(CAST(pg_catalog.pg_get_serial_sequence(CAST(CAST(a.attrelid AS REGCLASS) AS TEXT), a.attname) AS REGCLASS) AS OID)) END
    FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_attribute a ON c.oid = a.attrelid AND a.attnum > 0 AND NOT a.attisdropped WHERE c.relname = 'v' ORDER BY a.attnum"""


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(
            c,
            1,
            f"CREATE TABLE orders (id serial PRIMARY KEY, total int); CREATE {KIND} v AS SELECT id, total FROM orders",
        )
        got = await ask(c, 1, REFLECT)
        bad = verdict([["id", None], ["total", None]], got, got == [["id", None], ["total", None]])
        try:
            import sqlalchemy
        except ImportError:
            return bad
        try:
            got = [
                column["name"]
                for column in sqlalchemy.inspect(
                    sqlalchemy.create_engine(c.url(1).replace("postgresql:", "postgresql+psycopg:"))
                ).get_columns("v")
            ]
        except sqlalchemy.exc.DBAPIError as e:
            got = str(e.orig)
        print("SQLAlchemy", sqlalchemy.__version__)
        return bad | verdict(["id", "total"], got, got == ["id", "total"])


sys.exit(asyncio.run(main()))
