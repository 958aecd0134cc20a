"""What a topic gives the test of paths: tables, and statements to run on them in turn."""

import re
from collections.abc import Callable
from dataclasses import dataclass

# How the rows that a statement locks compare with those that PostgreSQL locks.
THE_SAME, AT_LEAST = "the same", "at least"


@dataclass(frozen=True)
class Statement:
    """It has one right answer, whose order counts if the outermost query has ORDER BY."""

    sql: str
    # Committed before it runs.
    saved: str = ""
    # Written first by its own transaction, which is then rolled back.
    unsaved: str = ""
    locks: str = AT_LEAST
    # What PostgreSQL runs in its place, if its answer to `sql` would depend on its plan.
    reference: str = ""
    keeps_order: bool = False
    # What PostgreSQL runs in place of `saved`.
    saved_reference: str = ""
    # What it does depends on the order in which it finds rows, which several workers would leave to chance.
    needs_one_worker: bool = False

    @property
    def is_ordered(self):
        outermost, count = self.sql, 1
        while count:
            outermost, count = re.subn(r"\([^()]*\)", "", outermost)
        return self.keeps_order or "ORDER BY" in outermost

    @property
    def writes(self):
        return bool(re.search(r"\b(INSERT INTO|FROM STDIN|MERGE INTO|DELETE FROM|UPDATE \w+ (\w+ )?SET)\b", self.sql))

    @property
    def takes_locks(self):
        return self.writes or bool(re.search(r"\bFOR (UPDATE|SHARE)\b", self.sql))


def keys_as_parameters(sql, literals=False):
    """With `literals`, also those in quotes. The server must infer the parameters' types."""
    params = []

    def parameter(match):
        text, cast, key = match.groups("")
        if not (key or cast and literals):
            return match[0]
        params.append(key or text.replace("''", "'"))
        return f"${len(params)}{cast}"

    return re.sub(r"'((?:[^']|'')*)'(::)?|(?<=id = )(\d+)(?![\d.])", parameter, sql), tuple(params)


@dataclass(frozen=True)
class Scenario:
    # What `setup` makes, as in "TABLE a, b; SEQUENCE c". Scenarios that run side by side get their own names.
    objects: str
    setup: str
    statements: tuple[Statement, ...]
    # Only Leasegrid has these, since they must not change an answer.
    indexes: tuple[str, ...] = ()
    settings: tuple[str, ...] = ()
    # Queries that show what a write has left.
    contents: tuple[str, ...] = ()
    # A query of one table, with whose rows another connection finds out which are locked.
    lockable: str = ""
    # Its calls are counted.
    sequence: str = ""
    # Errors agree if this gives the same for their SQLSTATEs. None for PostgreSQL's skips the statement.
    error_kind: Callable = str
    # Numerics that are equal may show with different scales.
    ignores_scale: bool = False
    parameterize: Callable = keys_as_parameters
    topic: str = ""
