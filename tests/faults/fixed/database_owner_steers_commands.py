"""The first database's owner, who is no superuser, sets defaults for its sessions. The administrator's commands must
work as before, while its own sessions keep those defaults."""

import asyncio
import sys

import console
import psycopg
from cluster import cli
from lib import ask, cluster, verdict

MADE = """CREATE USER app PASSWORD 'app'; ALTER DATABASE leasegrid OWNER TO app;
CREATE TABLE t AS SELECT timestamptz '2027-01-02 03:04Z' AS at"""
PRESETS = [
    "default_transaction_read_only = on",
    "search_path = nowhere",
    "statement_timeout = 1",
    "idle_session_timeout = 1",
]

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    assert asyncio.run(ask(c, 1, MADE)) == []
    admin, app = (psycopg.connect(c.url(1), autocommit=True, **who) for who in [{}, {"user": "app", "password": "app"}])
    for preset in PRESETS:
        app.execute(f"ALTER DATABASE leasegrid SET {preset}")
    got = [cli("status", "--url", c.url(1)), cli("backup", f"{c.root}/backup", "--url", c.url(1))]
    admin.execute("DROP TABLE t")
    got.append(cli("restore", f"{c.root}/backup", "--url", c.url(1)))
    failures = [said for code, said in got if code] or console.get(c, 1, "contended")["omissions"]
    options = "-c statement_timeout=0 -c idle_session_timeout=0"
    app = psycopg.connect(c.url(1), user="app", password="app", options=options, application_name="leasegrid command")
    assert app.execute("SHOW search_path").fetchone() == ("nowhere",)
sys.exit(verdict("no failure", failures, not failures))
