"""An empty database on Leasegrid and another on PostgreSQL, for scripts that both must answer alike."""

from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import psycopg
import pytest
from test_foreign_keys import answer


def connect(url):
    return psycopg.connect(url, autocommit=True)


def in_database(url, name):
    return urlsplit(url)._replace(path=f"/{name}").geturl()


def as_role(url, name):
    """Its password is its name."""
    parts = urlsplit(url)
    return parts._replace(netloc=f"{name}:{name}@{parts.hostname}:{parts.port}").geturl()


@contextmanager
def new_database(url, name="twin"):
    """Gives its URL. The roles `ann` and `bob` exist meanwhile."""
    with connect(url) as db:
        db.execute(f"CREATE DATABASE {name}")
        db.execute("CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob'")
        try:
            yield in_database(url, name)
        finally:
            db.execute(f"DROP DATABASE {name} WITH (FORCE)")
            db.execute("DROP USER ann, bob")


def scripts(text):
    """Makes a test of each paragraph. A line has statements with ¦ between them, and the first line names it."""
    paragraphs = [paragraph.split("\n") for paragraph in text.strip().split("\n\n")]
    cases = [
        pytest.param("\n".join(lines).replace("\n  ", " ").replace("\n", " ¦ "), id=id) for id, *lines in paragraphs
    ]
    return pytest.mark.parametrize("script", cases)


def answers(url, script):
    """A statement that starts with `ann> ` runs in that role's own connection, and so on."""
    with ExitStack() as stack:
        sessions, all = {}, []
        for step in script.split(" ¦ "):
            role, sql = step.split("> ", 1) if step[3:5] == "> " else ("", step)
            if role not in sessions:
                sessions[role] = stack.enter_context(connect(as_role(url, role) if role else url))
            all.append((step, answer(sessions[role], sql)))
        return all


def assert_alike(script, url, postgres_url):
    with new_database(url) as ours, new_database(postgres_url) as theirs:
        pairs = zip(answers(ours, script), answers(theirs, script), strict=True)
        differences = [f"{sql}\n  ours:   {own}\n  theirs: {other}" for (sql, own), (_, other) in pairs if own != other]
    assert not differences, "\n".join(differences)
