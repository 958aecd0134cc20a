"""Runs the node-postgres and JDBC programs, which check their own answers."""

from pathlib import Path
from urllib.parse import urlsplit

from conftest import run

HERE = Path(__file__).parent


def test_node_postgres(url):
    assert run("node", HERE / "node.mjs", url) == "ok\n"


def test_jdbc(url):
    parts = urlsplit(url)
    arguments = f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}", parts.username, parts.password
    assert run("java", "-cp", "/usr/share/java/postgresql.jar", HERE / "Jdbc.java", *arguments) == "ok\n"
