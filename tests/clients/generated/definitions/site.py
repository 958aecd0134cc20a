"""A database and its roles on one server. In a script, `@` stands for what sets their names apart from others'."""

import re
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

from psycopg.pq import DiagnosticField as Field
from twins import as_role, connect, in_database

ADMIN, ROLES = "admin", ["ann", "bob", "eve"]
OWN_SCHEMAS = "nspname !~ '^(pg_|information_schema|leasegrid)'"


class Step(NamedTuple):
    role: str
    sql: str

    def __str__(self):
        return f"{self.role}> {self.sql}".replace("@", "")


@dataclass
class Answer:
    state: str
    rows: list
    said: str = field(compare=False)


class Site:
    def __init__(self, urls, number):
        self.urls, self.suffix, self.sessions, self.notices = urls, f"_{number}_", {}, []

    def administer(self, *statements):
        with connect(self.urls[0]) as db:
            for sql in statements:
                db.execute(sql.replace("@", self.suffix))

    def create(self):
        users = "".join(f"CREATE USER {role}@ PASSWORD '{role}@';" for role in [ADMIN, *ROLES])
        self.administer(f"{users} ALTER USER admin@ SUPERUSER", "CREATE DATABASE db@ OWNER admin@")
        assert not self.answer(Step(ADMIN, "ALTER SCHEMA public OWNER TO admin@")).state

    def drop(self):
        self.leave()
        self.administer(
            "DROP DATABASE db@ WITH (FORCE)", "DROP USER " + ", ".join(f"{own}@" for own in [ADMIN, *ROLES])
        )

    @contextmanager
    def meanwhile(self):
        self.create()
        try:
            yield self
        finally:
            self.drop()

    def session(self, role):
        if role not in self.sessions:
            url = self.urls[[ADMIN, *ROLES].index(role) % len(self.urls)]
            self.sessions[role] = connect(as_role(in_database(url, f"db{self.suffix}"), role + self.suffix))
            self.sessions[role].add_notice_handler(lambda notice: self.notices.append(notice.message_primary))
        return self.sessions[role]

    def leave(self):
        """Their temporary objects would otherwise outlast the sessions for a moment."""
        for db in self.sessions.values():
            db.execute("ROLLBACK; DISCARD TEMP")
            db.close()
        self.sessions.clear()

    def answer(self, step):
        def text(value):
            return "NULL" if value is None else value.decode().replace(self.suffix, "@")

        self.notices.clear()
        result = self.session(step.role).pgconn.exec_(step.sql.replace("@", self.suffix).encode())
        if result.error_message:
            return Answer(text(result.error_field(Field.SQLSTATE)), [], text(result.error_message))
        rows = (tuple(text(result.get_value(row, at)) for at in range(result.nfields)) for row in range(result.ntuples))
        count = [(str(result.command_tuples),)] if re.match("INSERT|UPDATE|DELETE|MERGE", step.sql) else []
        return Answer("", count + sorted(rows), " ".join(self.notices))
