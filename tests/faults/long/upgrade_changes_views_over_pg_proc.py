"""Views that 0.5.0 ($LEASEGRID_V5) made over pg_proc and pg_trigger must answer the same after the upgrade, before and after
`finalize`, and from its archive, though those catalogs have gained columns and one column has another type. Two that then fail
must also be mended after 0.6.0 ($LEASEGRID_V6), and in a portable backup. With CONTROL=1 the views avoid those columns' names."""

import asyncio
import os
import sys
import tempfile

import cluster as nodes
from lib import ask, cluster, verdict

NEW, OLDEST, OLD = nodes.BIN, os.environ["LEASEGRID_V5"], os.environ["LEASEGRID_V6"]
CONTROL, FLAGS = os.environ.get("CONTROL"), "--memory-mib 256 --row-cache-mib 16 --threads 1"
FLAG, ARGUMENTS = ("is_definer", "pronargs") if CONTROL else ("prosecdef", "array_to_string(proargtypes, ',')")
SCHEMA = f"""CREATE TABLE expected (name text PRIMARY KEY, {FLAG} bool); INSERT INTO expected VALUES ('pay', true), ('ship', false);
    CREATE VIEW missing_definers AS SELECT name FROM expected e WHERE EXISTS (
        SELECT FROM pg_namespace n LEFT JOIN pg_proc p ON pronamespace = n.oid AND proname = e.name
        WHERE nspname = 'public' AND proname IS NULL AND {FLAG});
    CREATE VIEW compared AS SELECT name, {FLAG}, prosrc FROM expected LEFT JOIN pg_proc ON proname = name;
    CREATE VIEW signatures AS SELECT proname, {ARGUMENTS} AS arguments FROM pg_proc"""


def answers(c):
    views = "missing_definers", "compared", "signatures"
    return [asyncio.run(ask(c, 1, f"SELECT * FROM {view} ORDER BY 1")) for view in views]


def run(*words):
    assert (said := nodes.cli(*words))[0] == 0, said


got = {}
with tempfile.TemporaryDirectory() as folder:
    for way, programs in ("at once", [NEW]), ("by 0.6.0", [OLD, NEW]):
        nodes.BIN = OLDEST
        with cluster(FLAGS, 6) as c:
            assert (said := asyncio.run(ask(c, 1, SCHEMA))) == [], said
            before = answers(c)
            run("backup", f"{folder}/{way}", "--url", c.url(1))
            run("archive", "backup", f"{folder}/archive {way}", "--url", c.url(1))
            for nodes.BIN in programs:
                c.stop()
                for node in c.members:
                    c.start(node)
                assert not (problems := c.wait_healthy(60)), problems
                got.setdefault("not finalized", answers(c))
                run("finalize", "--dir", c.dir(1))
            got[way] = answers(c)
    for way, command in (
        ("backup", ["restore", f"{folder}/at once"]),
        ("archive", ["archive", "restore", f"{folder}/archive at once"]),
    ):
        with cluster(FLAGS, 6) as c:
            run(*command, "--highest-token", 0, "--url", c.url(1))
            got[way] = answers(c)
# Nothing in those two says which release made the first view, which does not fail.
wrong = {
    way: own for way, own in got.items() if own[1:] != before[1:] or own != before and way not in ("by 0.6.0", "backup")
}
sys.exit(verdict(before, wrong, not wrong))
