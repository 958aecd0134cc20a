"""Writes and locking reads, also over joins and in subqueries, change and lock just the rows that PostgreSQL does."""

from dataclasses import dataclass

from ..scenario import AT_LEAST, THE_SAME, Scenario, Statement

TABLES = """
    CREATE SEQUENCE calls;
    CREATE TABLE teams (id int PRIMARY KEY, weight int); INSERT INTO teams VALUES (0, 2), (1, 0), (2, 3);
    CREATE TABLE jobs (id int PRIMARY KEY, grp int, n int DEFAULT 2);
"""
# The second is what the index finds, if there is one.
CONTENTS = ("SELECT * FROM jobs", "SELECT id FROM jobs WHERE grp IN (0, 1, 2, 3)")
ROWS = 12


@dataclass
class Write:
    sql: str
    # docs/sql.md: keys and closed ranges are leased whether or not their rows match, and then read.
    names_keys: bool = False
    # docs/sql.md: after a wait, it searches again if a join or subquery used what changed.
    searches_again: bool = False


class Statements:
    """No result here depends on the order of a scan, or on the value that a volatile call returns."""

    def __init__(self, rng):
        self.rng = rng
        self.names_keys = self.searches_again = False

    def pick(self, *choices):
        return self.rng.choice(choices)

    def key(self):
        return self.rng.randrange(ROWS + 1)

    def small(self):
        return self.rng.randrange(4)

    def on_row(self):
        return self.pick(
            f"j.grp = {self.small()}",
            f"j.n {self.pick('<', '>=', '<>')} {self.small()}",
            f"j.id % 3 = {self.small()}",
            f"(j.grp = {self.small()} OR j.n IS NULL)",
            f"j.n + random() < {self.small()}",
            f"clock_timestamp() + j.n * interval '1 day' < now() + interval '{self.small()} days 1 hour'",
        )

    def on_keys(self):
        self.names_keys, low = True, self.key()
        keys = self.pick(f"j.id = {low}", f"j.id IN ({low}, {self.key()})", f"j.id BETWEEN {low} AND {low + 3}")
        return self.pick(keys, f"{keys} AND {self.on_row()}")

    def on_subquery(self):
        self.searches_again = True
        return self.pick(
            f"j.grp {self.pick('IN', 'NOT IN')} (SELECT id FROM teams WHERE weight > {self.small()})",
            f"{self.pick('', 'NOT')} EXISTS (SELECT FROM teams WHERE id = j.grp AND weight < j.n)",
            f"j.n >= (SELECT max(n) - {self.small()} FROM jobs)",
            "j.n > (SELECT min(n) FROM jobs WHERE grp = j.grp)",
            f"j.id IN (SELECT id FROM jobs ORDER BY n, id LIMIT {self.small()})",
        )

    def condition(self):
        return self.pick(self.on_row, self.on_row, self.on_keys, self.on_subquery)()

    def subset(self, lock=""):
        order = self.pick("", f"ORDER BY j.id {self.pick('', 'DESC')} LIMIT {1 + self.small()}")
        return f"SELECT j.id, j.grp, j.n FROM jobs j WHERE {self.condition()} {order} {lock}"

    def value(self):
        if self.rng.random() < 0.25:
            self.searches_again = True
            return self.pick("(SELECT weight FROM teams WHERE id = j.grp)", "(SELECT count(*) FROM jobs WHERE n = j.n)")
        return self.pick("j.n + 1", "j.grp", "NULL", "DEFAULT", "j.n + floor(random())", "j.n + 0 * nextval('calls')")

    def change(self):
        return self.pick(f"n = {self.value()}", f"n = {self.value()}, grp = j.n", "(n, grp) = (j.grp, j.n)")

    def returning(self):
        return self.pick("", "RETURNING j.*", "RETURNING j.id, j.n * 2, nextval('calls') > 0")

    def lock(self):
        return self.pick("FOR UPDATE", "FOR SHARE", "FOR UPDATE SKIP LOCKED")

    def update(self):
        return f"UPDATE jobs j SET {self.change()} WHERE {self.condition()} {self.returning()}"

    def change_key(self):
        return f"UPDATE jobs j SET id = j.id + {100 * self.rng.randint(1, 50)} WHERE {self.condition()}"

    def delete(self):
        return f"DELETE FROM jobs j WHERE {self.condition()} {self.returning()}"

    def write_joined(self):
        self.searches_again = True
        write = self.pick("UPDATE jobs j SET n = j.n + t.weight FROM", "DELETE FROM jobs j USING")
        where = f"t.id = j.grp AND t.weight >= {self.small()} AND {self.on_row()}"
        return f"{write} teams t WHERE {where} RETURNING j.*, t.weight"

    def write_with(self):
        self.searches_again = True
        # A WITH query may have the name of a table, the written one included.
        name, lock = self.pick("picked", "teams", "jobs"), self.pick("", self.lock())
        write = self.pick(
            f"UPDATE jobs j SET n = p.n + 1 FROM {name} p WHERE p.id = j.id",
            f"UPDATE jobs j SET n = 7 WHERE id IN (SELECT id FROM {name})",
            f"DELETE FROM jobs j USING {name} p WHERE p.id = j.id",
            f"DELETE FROM jobs j WHERE id = (SELECT min(id) FROM {name})",
        )
        # PostgreSQL would stop locking once its outer query has enough, unless that needs every row.
        return f"WITH {name} AS MATERIALIZED ({self.subset(lock)}) {write} {self.returning()}"

    def write_with_volatile(self):
        self.searches_again = True
        return (
            f"WITH r AS (SELECT id, random() AS x FROM jobs j WHERE {self.on_row()}) UPDATE jobs j SET n = 9 "
            "FROM r a JOIN r b USING (id, x) WHERE a.id = j.id RETURNING j.id"
        )

    def claim(self):
        self.searches_again = True
        first = f"SELECT id FROM jobs j WHERE {self.on_row()} ORDER BY id LIMIT 1 {self.lock()}"
        return f"UPDATE jobs j SET {self.change()} WHERE id = ({first}) {self.returning()}"

    def insert(self):
        # A key that is being inserted is leased before it is looked at.
        self.names_keys = True
        source = self.pick(
            f"VALUES ({self.key()}, {self.small()}, (SELECT max(weight) FROM teams))",
            f"SELECT id + {self.small()}, grp, n + 1 FROM ({self.subset()}) s",
            f"WITH s AS ({self.subset()}) SELECT id + 1, n, grp FROM s",
        )
        action = self.pick(
            "ON CONFLICT DO NOTHING",
            "ON CONFLICT (id) DO UPDATE SET n = j.n + excluded.n",
            "ON CONFLICT (id) DO UPDATE SET grp = excluded.grp WHERE j.n < excluded.n",
        )
        return f"INSERT INTO jobs AS j {source} {action} {self.returning()}"

    def locking_read(self):
        return self.subset(self.lock())

    def locking_join(self):
        self.searches_again = True
        teams = self.pick("", "WITH teams AS (SELECT id, weight + 1 AS weight FROM teams) ")
        return (
            f"{teams}SELECT j.id, j.n, t.weight FROM jobs j {self.pick('', 'LEFT')} JOIN teams t ON t.id = j.grp "
            f"WHERE {self.condition()} FOR UPDATE OF j"
        )

    def locking_inside(self):
        self.searches_again = True
        inner = self.subset(self.lock())
        return self.pick(
            f"SELECT count(*), sum(n) FROM ({inner}) s",
            f"WITH jobs AS ({inner}) SELECT a.id, b.id FROM jobs a FULL JOIN jobs b ON a.n = b.grp",
            f"WITH s AS ({self.subset()}) SELECT j.* FROM jobs j WHERE j.id IN (SELECT id FROM s) FOR UPDATE",
        )

    def make(self, *kinds):
        self.names_keys = self.searches_again = False
        sql = self.rng.choice(kinds)()
        return Write(sql, self.names_keys, self.searches_again)

    def write(self):
        return self.make(self.update, self.update, self.update, self.delete, self.insert, self.change_key)

    def any(self):
        simple = [self.update, self.update, self.delete, self.change_key, self.insert, self.locking_read]
        joined = [self.write_joined, self.write_with, self.write_with_volatile, self.claim]
        return self.make(*simple * 2, *joined, self.locking_join, self.locking_inside)


def random_rows(rng):
    keys = rng.sample(range(ROWS + 1), ROWS - 2)
    return ", ".join(f"({key}, {rng.randrange(4)}, {rng.choice([0, 1, 2, 3, 3, 'NULL'])})" for key in keys)


def statement(rng):
    rows, write = random_rows(rng), Statements(rng).any()
    saved = f"DELETE FROM jobs; INSERT INTO jobs VALUES {rows}"
    return Statement(write.sql, saved, locks=AT_LEAST if write.names_keys else THE_SAME)


def scenario(rng, round):
    return Scenario(
        "TABLE jobs, teams; SEQUENCE calls",
        TABLES,
        tuple(statement(rng) for _ in range(100)),
        indexes=("CREATE INDEX ON jobs (grp)",) * (round % 2),
        contents=CONTENTS,
        lockable="SELECT id FROM jobs",
        sequence="calls",
    )
