"""The data of 0.5.0 is started on this release, which skips one. Until `finalize`, a member of a superuser's role must have
no more power than it had, Vancouver its old rules, and later features must be refused. `finalize` must name that membership
and an index that the new rules would break, and go ahead once both are gone."""

import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
from cluster import cli
from lib import PORT, verdict

DATA = Path(__file__).resolve().parents[3] / "crates/leasegrid/tests/formats/version-5.tar.gz"
SETUP = """CREATE ROLE deploy SUPERUSER; GRANT deploy TO staff; GRANT CREATE ON SCHEMA public TO reader;
    CREATE INDEX local_times ON things ((seen AT TIME ZONE 'America/Vancouver'));
    CREATE INDEX utc_times ON things ((seen AT TIME ZONE 'UTC'))"""
WAYS = [
    "SET ROLE deploy",
    "CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN 1; ALTER FUNCTION f OWNER TO deploy",
]
FEATURES = [
    "CREATE PUBLICATION p",
    "SELECT left('done' || pg_create_logical_replication_slot('s', 'pgoutput'), 4)",
    "ALTER ROLE staff CONNECTION LIMIT 3",
    "GRANT SELECT (id) ON sealed TO staff",
    "LISTEN news",
    "NOTIFY news",
    "CREATE DATABASE unicode LOCALE 'C.UTF-8'",
    "ALTER ROLE staff REPLICATION",
    "GRANT pg_read_all_data TO staff",
    "CREATE TYPE early AS (a int)",
    "CREATE TABLE early_names (name text COLLATE pg_c_utf8)",
    "SELECT left('done' || pg_notify('a', '')::text, 4)",
    "SELECT lower('DONE' COLLATE pg_c_utf8)",
    "ALTER DATABASE unused LC_CTYPE 'C.UTF-8'",
]
HOUR = "SELECT extract(hour FROM timestamptz '2027-01-01 12:00Z' AT TIME ZONE 'America/Vancouver')::int"


def answer(url, sql, **login):
    try:
        with psycopg.connect(url, autocommit=True, **login) as db:
            cursor = db.execute(sql)
            return cursor.fetchone()[0] if cursor.description else "done"
    except psycopg.Error as error:
        return error.sqlstate


def state(url):
    return [answer(url, sql, user="reader", password="only-for-tests") for sql in WAYS] + [
        answer(url, sql) for sql in [*FEATURES, HOUR]
    ]


def start(folder, *flags):
    assert (said := cli("up", "--dir", folder, "--detach", *flags, timeout=120))[0] == 0, said
    return cli("urls", "--dir", folder)[1].split()[0]


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["tar", "-xmzf", DATA], cwd=folder, check=True)
    try:
        url = start(folder, "--nodes", 6, "--port", PORT)
        assert [answer(url, sql) for sql in (SETUP, "CREATE DATABASE unused")] == ["done"] * 2
        cli("down", "--dir", folder)
        url = start(folder)
        code, said = cli("finalize", "--dir", folder)
        print(said)
        names = [name for name in ("reader is a member of deploy", "local_times", "utc_times") if name in said]
        got = [code, names, state(url)]
        assert answer(url, "REVOKE deploy FROM staff; DROP INDEX local_times") == "done"
        got += [cli("finalize", "--dir", folder)[0], answer(url, "GRANT deploy TO staff"), state(url)]
        got.append(answer(url, "SELECT lower('É')"))
    finally:
        cli("down", "--dir", folder)
before = [1, ["reader is a member of deploy", "local_times"], ["0A000"] * (2 + len(FEATURES)) + [4]]
expected = [*before, 0, "done", ["done"] * (2 + len(FEATURES)) + [5], "É"]
sys.exit(verdict(expected, got, got == expected))
