"""Views, checks and defaults of either release answer alike after an upgrade, after the catalog is saved anew, after a
restore of their backup, and after a restore of the upgraded cluster's."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_OLD"], harness.BIN
VIEWS = [
    "coalesce(code, '') a, octet_length(CASE WHEN id > 0 THEN code ELSE wide END) b FROM t ORDER BY id DESC",
    "ARRAY[code, wide] a, concat(code::bpchar, '|') b, to_json(greatest(code, wide)) c FROM t ORDER BY id",
    "code FROM t UNION ALL SELECT wide FROM t ORDER BY 1",
    "* FROM (SELECT code FROM t UNION SELECT wide FROM t) u WHERE code LIKE '%B' ORDER BY 1",
    "concat(code, '|') a, count(*) FROM v2 GROUP BY code ORDER BY 1",
    "coalesce(code, 'x') a, count(*) FROM t GROUP BY coalesce(code, 'x') ORDER BY coalesce(code, 'x')",
    "code, count(*) FROM (SELECT code FROM t UNION ALL SELECT wide FROM t) u GROUP BY code ORDER BY 1",
    "* FROM (SELECT code FROM t) a FULL JOIN (SELECT wide AS code FROM t) b USING (code) ORDER BY 1",
    "column1 LIKE '%a' a FROM (VALUES ('a'::char(2)), ('a'::char(3))) v",
    "array_append(ARRAY[code], wide) a, nullif(code, 'x') b, lag(code, 1, 'x') OVER (ORDER BY id) c FROM t ORDER BY id",
    "coalesce(pg_typeof(id), 'none') a, pg_typeof(id) < pg_typeof(current_date) b, ARRAY[pg_typeof(id), 'x'] c FROM t",
    "max(a) FROM v10 WHERE pg_typeof(a) IN ('none', 'text')",
    "DISTINCT pg_typeof(id), pg_typeof(code) c FROM t ORDER BY pg_typeof(id)",
    "timestamptz '2027-01-01 12:00Z' AT TIME ZONE 'CST' a",
    "timestamptz '2027-01-01 12:00Z' AT TIME ZONE zone a, ('2027-01-01 12:00' || zone)::timestamptz b FROM upper('cst') zone",
    "CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END a FROM t",
    "* FROM (WITH RECURSIVE r (s) AS (SELECT 'a'::varchar(2) UNION SELECT 'abc'::varchar(5) FROM r) SELECT s FROM r) r",
    "xmax, octet_length(loose) a FROM pg_class",
    "id FROM t ORDER BY 1",
]
MADE = [
    """CREATE TABLE t (id int PRIMARY KEY CHECK (pg_typeof(id) IN ('integer', 'none')), wide char(7),
        code char(5) CHECK (coalesce(code, 'A') ~ '^[A-Z]+$'), tag text DEFAULT concat(coalesce('a'::char(3), 'b'), '|'))""",
    "INSERT INTO t VALUES (1, 'XB', 'AB'), (2, 'AB', NULL), (3, NULL, 'C')",
    "CREATE TABLE pg_class (xmax serial, loose bpchar CHECK (loose LIKE '%a'))",
    "INSERT INTO pg_class (loose) VALUES ('a  ')",
    *(f"CREATE VIEW v{n} AS SELECT {view}" for n, view in enumerate(VIEWS)),
]
ASKED = [f"SET TIME ZONE 'Asia/Shanghai'; SELECT * FROM v{n}" for n in range(len(VIEWS))]
ASKED += ["UPDATE t SET tag = DEFAULT WHERE id = 1 RETURNING tag", "SELECT count(*) FROM t"]
ASKED += ["UPDATE public.pg_class SET loose = 'a ' RETURNING xmax, octet_length(loose)"]


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16", 6) as c:
        for sql in MADE:
            assert (said := await ask(c, 1, sql)) == [], (sql, said)
        before, changed = [await ask(c, 1, sql) for sql in ASKED], []
        assert all(said and not isinstance(said, str) for said in before), before

        async def compare(step):
            for sql, right in zip(ASKED, before, strict=True):
                if (said := await ask(c, 1, sql)) != right:
                    changed.append((step, sql, right, said))

        assert harness.cli("backup", f"{c.root}/older", "--url", c.url(1))[0] == 0
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        await compare("upgraded")
        assert await ask(c, 1, "CREATE ROLE saves") == []
        await compare("saved")
        assert harness.cli("backup", f"{c.root}/newer", "--url", c.url(1))[0] == 0
        for backup in ("older", "newer"):
            await ask(c, 1, "DROP TABLE t, public.pg_class CASCADE; DROP VIEW v8, v13, v14, v16")
            assert (said := harness.cli("restore", "--trust-dates", f"{c.root}/{backup}", "--url", c.url(1)))[0] == 0, (
                said
            )
            await compare(backup)
        return verdict([], changed, not changed)


sys.exit(asyncio.run(main()))
