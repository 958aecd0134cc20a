"""Runs the node-postgres, Kysely and JDBC programs, which check their own answers."""

from pathlib import Path
from urllib.parse import urlsplit

from conftest import run
from twins import new_database

HERE = Path(__file__).parent


def test_node_postgres(url):
    assert run("node", HERE / "node.mjs", url) == "ok\n"


def test_kysely(url):
    with new_database(url) as own:
        run("node", HERE / "kysely.mjs", own)


def test_jdbc(url):
    parts = urlsplit(url)
    arguments = f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}", parts.username, parts.password
    assert run("java", "-cp", "/usr/share/java/postgresql.jar", HERE / "Jdbc.java", *arguments) == "ok\n"
