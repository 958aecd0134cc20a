"""Runs each statement of a scenario on PostgreSQL, and down every path of Leasegrid, and compares what comes of it."""

import random
import re
from collections import Counter
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from decimal import Decimal

import psycopg
from psycopg import pq

from .scenario import AT_LEAST, THE_SAME, Scenario
from .search import Mismatch

PLANS = ("", "leasegrid.fast_paths = off", "leasegrid.workers = 3", "leasegrid.workers = 11")
LEVELS = ("READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
NUMERIC = 1700


@dataclass(frozen=True)
class Path:
    cluster: str
    plan: str = ""
    # With none, the statement is a transaction by itself.
    level: str = ""
    commits: bool = False
    has_parameters: bool = False
    # How many rows a cursor fetches at a time, if there is one.
    fetches: int = 0
    # After each of so many batches of rows, a query goes on with other workers.
    lost_workers: int = 0
    # The express lane hands it over after so many steps.
    express_steps: int | None = None

    def settings(self):
        losses = self.lost_workers and f"leasegrid.lost_workers = {self.lost_workers}"
        lane = self.express_steps is not None and f"leasegrid.express_steps = {self.express_steps}"
        return [own for own in (self.plan, losses, lane) if own]


def paths_of(statement):
    """Each way to plan it, on each cluster. Its text decides how it is sent, so a shrunk scenario does the same."""
    dice, losses = random.Random(statement.sql), random.Random(f"losses {statement.sql}")
    lanes = random.Random(f"express {statement.sql}")
    for cluster in "usual", "shrunk":
        plans = [PLANS[0], PLANS[1], dice.choice([PLANS[2]] * 3 + [PLANS[3]])]
        # A write is saved by the last path only. Those at the owner need it to be the first plan's.
        plans.append(plans.pop(dice.choice([0, 0, 0, 1, 2])))
        plans = [plan for plan in plans if not (statement.needs_one_worker and "workers" in plan)]
        for plan in plans:
            commits = not statement.unsaved and (plan == plans[-1] or not statement.writes)
            level = "" if commits and dice.random() < (0.7 if statement.writes else 0.4) else dice.choice(LEVELS)
            fetches = dice.choice([0, 0, 2, 50]) if level and not statement.writes else 0
            lost_workers = losses.choice([0, 0, 1, 2]) if "workers" in plan else 0
            express_steps = None if plan else lanes.choice([None] * 4 + [0, 1, 2, 3])
            yield Path(cluster, plan, level, commits, dice.random() < 0.4, fetches, lost_workers, express_steps)


class Failed(Exception):
    """With the SQLSTATE and the message."""


class Server:
    """Two connections: one runs a statement, and the other looks on."""

    def __init__(self, urls, scenario, suffix, indexes=()):
        self.db, self.other = (psycopg.connect(url, autocommit=True) for url in urls)
        names = re.findall(r"\b[a-z]\w*", scenario.objects)
        self.scenario, self.names, self.suffix = scenario, re.compile(rf"\b({'|'.join(names)})\b"), suffix
        self.settings = []
        for db in self.db, self.other:
            self.run("; ".join(f"SET {setting}" for setting in scenario.settings), db=db)
        self.run("; ".join([scenario.setup, *indexes]))
        # Each server numbers a user's types in its own way, so those are compared by name.
        own = self.db.execute("SELECT oid, typname FROM pg_type WHERE typname ~ %s", [f"_{suffix}$"])
        self.type_names = {oid: name.removesuffix(f"_{suffix}") for oid, name in own}

    def close(self):
        self.other.close()
        self.run("ROLLBACK; " + "; ".join(f"DROP {objects}" for objects in self.scenario.objects.split(";")))
        self.db.close()

    def run(self, sql, params=(), db=None):
        wire, text = (db or self.db).pgconn, self.names.sub(rf"\1_{self.suffix}", sql).encode()
        result = wire.exec_params(text, [param.encode() for param in params]) if params else wire.exec_(text)
        if result.status == pq.ExecStatus.COPY_IN:
            # Its rows are in a comment at its end.
            wire.put_copy_data(text.partition(b"/*")[2].removesuffix(b"*/"))
            wire.put_copy_end()
            wire.flush()
            (result,) = iter(wire.get_result, None)
        if wire.status == pq.ConnStatus.BAD:
            # The result has only the end of the stream, and not the server's last words.
            raise ConnectionError(f"{wire.get_error_message()}\nin {sql}")
        if result.status == pq.ExecStatus.FATAL_ERROR:
            raise Failed((result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode(), result.get_error_message())
        return result

    def rows(self, result):
        get, columns = result.get_value, range(result.nfields)
        rows = [[get(row, column) for column in columns] for row in range(result.ntuples)]
        for column in [own for own in columns if self.scenario.ignores_scale and result.ftype(own) == NUMERIC]:
            for row in rows:
                row[column] = row[column] and f"{Decimal(row[column].decode()).normalize() + 0:f}".encode()
        return [b"|".join(b"\\N" if value is None else value for value in row).decode() for row in rows]

    def answer(self, sql, params, fetches):
        """Its tag, its columns' types and its rows."""
        if not fetches:
            result = self.run(sql, params)
            tag, rows = result.command_status.decode(), self.rows(result)
        else:
            self.run(f"DECLARE c NO SCROLL CURSOR FOR {sql}", params)
            rows = []
            # The steps grow, or a long result would take as many round trips.
            while more := self.rows(result := self.run(f"FETCH {fetches + len(rows) // 4} FROM c")):
                rows += more
            tag = f"SELECT {len(rows)}"
        types = [self.type_names.get(oid, oid) for oid in map(result.ftype, range(result.nfields))]
        return {"tag": tag, "types": types, "rows": rows}

    def unlocked(self, lock=" FOR UPDATE SKIP LOCKED"):
        return set(self.rows(self.run(self.scenario.lockable + lock, db=self.other)))

    def ask_sequence(self, call):
        sequence = self.scenario.sequence
        return int(self.run("SELECT " + call.format(sequence)).get_value(0, 0)) if sequence else 0

    def contents(self, db):
        return [row for query in self.scenario.contents for row in sorted(self.rows(self.run(query, db=db)))]

    def outcome(self, statement, path):
        scenario, sql = self.scenario, statement.sql
        if path.settings() != self.settings:
            resets = [f"RESET {setting.split()[0]}" for setting in self.settings]
            self.settings = path.settings()
            self.run("; ".join(resets + [f"SET {setting}" for setting in self.settings]))
        # A sequence that stays busy may skip values.
        self.ask_sequence("setval('{}', 1)")
        if path.level:
            self.run(f"BEGIN ISOLATION LEVEL {path.level}; {statement.unsaved}")
        try:
            found = self.answer(*(scenario.parameterize(sql) if path.has_parameters else (sql, ())), path.fetches)
            found["rows"] = found["rows"] if statement.is_ordered else sorted(found["rows"])
            if path.level and scenario.lockable and statement.takes_locks:
                found["locks"] = self.unlocked(lock="") - self.unlocked()
        except Failed as failure:
            found = {"error": scenario.error_kind(failure.args[0]), "message": " ".join(failure.args)}
        if statement.writes and not path.commits and "error" not in found:
            found["contents"] = self.contents(self.db)
        if path.level:
            self.run("COMMIT" if path.commits else "ROLLBACK")
        if statement.writes and "contents" not in found:
            found["contents"] = self.contents(self.other)
        return found if "error" in found else found | {"calls": self.ask_sequence("nextval('{}') - 2")}


def difference(found, expected, locks):
    """The first part in which two outcomes differ."""
    for part in "error", "types", "rows", "tag", "contents", "calls":
        if found.get(part, "none") != expected.get(part, "none"):
            return part
    if "locks" in found and not (
        found["locks"] == expected["locks"] or locks == AT_LEAST and found["locks"] > expected["locks"]
    ):
        return "locks"


def show(outcome, part, other):
    own, other = outcome.get(part), other.get(part)
    if isinstance(own, list) and isinstance(other, list) and len(own) > 12:
        start = next(
            (at for at, pair in enumerate(zip(own, other, strict=False)) if pair[0] != pair[1]),
            min(len(own), len(other)),
        )
        return f"{len(own)} of them, and from number {start}: {own[start : start + 6]}"
    return outcome.get("message", "no error") if part == "error" else str(own)


@dataclass(frozen=True)
class Case:
    scenario: Scenario
    # Once a failure is known: the path of its last statement.
    path: Path | None = None


class Comparison:
    def __init__(self, postgres_url, clusters, suffix):
        self.postgres_url, self.clusters, self.suffix, self.counts = postgres_url, clusters, suffix, Counter()

    def check(self, case):
        scenario = case.scenario
        with ExitStack() as stack:

            def open_server(urls, indexes=()):
                return stack.enter_context(closing(Server(urls, scenario, self.suffix, indexes)))

            theirs = open_server([self.postgres_url] * 2)
            theirs.run(
                "SET statement_timeout = '20s'; ANALYZE " + scenario.objects.partition("TABLE")[2].partition(";")[0]
            )
            dice = random.Random(scenario.setup)
            ours = {name: open_server(dice.sample(urls, 2), scenario.indexes) for name, urls in self.clusters.items()}
            for place, statement in enumerate(scenario.statements):
                is_last = place == len(scenario.statements) - 1
                paths = [case.path] if case.path and is_last else list(paths_of(statement))
                if failure := self.compare(statement, paths, theirs, ours):
                    path, part, text = failure
                    smaller = Case(replace(scenario, statements=scenario.statements[: place + 1]), path)
                    return Mismatch(part, f"{transcript(smaller)}\n{text}", smaller)

    def compare(self, statement, paths, theirs, ours):
        for server in (theirs, *ours.values()) if statement.saved else ():
            server.run(server is theirs and statement.saved_reference or statement.saved)
        topic = theirs.scenario.topic
        reference = replace(statement, sql=statement.reference or statement.sql)
        expected = {
            has: theirs.outcome(reference, Path("", level=LEVELS[0], has_parameters=has))
            for has in {path.has_parameters for path in paths}
        }
        errors = {outcome.get("error", "none") for outcome in expected.values()}
        # Where a parameter hides an error, the servers' rows would part.
        if None in errors or len(errors) > 1 and statement.writes:
            self.counts[topic, "skipped"] += 1
            return None
        for path in paths:
            found, wanted = ours[path.cluster].outcome(statement, path), expected[path.has_parameters]
            locks = THE_SAME if statement.locks == THE_SAME and path.level != "SERIALIZABLE" else AT_LEAST
            if part := difference(found, wanted, locks):
                sides = f"--   PostgreSQL: {show(wanted, part, found)}\n--   Leasegrid: {show(found, part, wanted)}"
                return path, (part, found.get("error"), wanted.get("error")), f"-- Its {part} on {path}:\n{sides}"
        if statement.writes and not statement.unsaved:
            theirs.outcome(reference, Path("", commits=True, has_parameters=path.has_parameters))
        locks = any(outcome.get("locks") for outcome in expected.values())
        facts = {"statements": True, "errors": "error" in wanted, "with rows": wanted.get("rows"), "with locks": locks}
        self.counts.update((topic, fact) for fact, holds in facts.items() if holds)


def transcript(case):
    scenario, path = case.scenario, case.path
    *earlier, last = scenario.statements
    lines = [scenario.setup.strip(), *scenario.indexes, *(f"SET {setting}" for setting in scenario.settings)]
    lines += [sql for own in earlier for sql in (own.saved, own.sql * (not own.unsaved))]
    lines += [last.saved, *(f"SET {setting}" for setting in path.settings())]
    lines += [path.level and f"BEGIN ISOLATION LEVEL {path.level}"]
    return "\n".join(f"{sql.strip().rstrip(';')};" for sql in [*lines, last.unsaved, last.sql] if sql)


def simpler_texts(sql):
    """Those that make no sense fail in another way, and are dropped."""
    opened, groups = [], []
    for bracket in re.finditer(r"[()]", sql):
        if bracket[0] == "(":
            opened.append(bracket.start())
        elif opened and sql[opened[-1] + 1 :].startswith("SELECT"):
            groups.append((opened.pop(), bracket.end()))
        elif opened:
            opened.pop()
    for start, end in sorted(groups, key=lambda group: group[0] - group[1]):
        for other in "(NULL)", "(SELECT 1)":
            if len(other) < end - start:
                yield sql[:start] + other + sql[end:]
    for term in re.finditer(r" (AND|OR|WHERE) (?:(?! (AND|OR|THEN|ORDER|GROUP|FOR|RETURNING) )[^()]|\([^()]*\))+", sql):
        yield sql[: term.start()] + " WHERE true" * (term[1] == "WHERE") + sql[term.end() :]


def simpler(case):
    scenario, path = case.scenario, case.path
    *earlier, last = scenario.statements

    def having(**parts):
        return Case(replace(scenario, **parts), path)

    writes = [statement for statement in earlier if statement.writes or statement.saved]
    for fewer in [], writes, writes[len(writes) // 2 :], writes[: len(writes) // 2]:
        if len(fewer) < len(earlier):
            yield having(statements=(*fewer, last))
    for at in range(len(earlier)):
        yield having(statements=(*earlier[:at], *earlier[at + 1 :], last))
    plains = {"cluster": "usual"}, {"plan": ""}, {"has_parameters": False}, {"fetches": 0}, {"lost_workers": 0}
    for plain in *plains, {"express_steps": None}:
        if replace(path, **plain) != path:
            yield Case(scenario, replace(path, **plain))
    for fewer in [()] * bool(scenario.indexes) + [tuple(set(scenario.indexes) - {index}) for index in scenario.indexes]:
        yield having(indexes=fewer)
    if last.unsaved:
        yield having(statements=(*earlier, replace(last, unsaved="")))
    for sql in simpler_texts(last.sql) if not last.reference else ():
        if len(sql) < len(last.sql):
            yield having(statements=(*earlier, replace(last, sql=sql)))
