"""Calls of functions in every clause, and generated bodies in PL/pgSQL that write, loop and catch errors."""

from ..scenario import Scenario, Statement, keys_as_parameters

SETUP = """
    CREATE TABLE ro_item (id int PRIMARY KEY, grp int NOT NULL, n int CHECK (n < 90));
    INSERT INTO ro_item SELECT g, g % 4, nullif(g * 7 % 31, 4) FROM generate_series(1, 24) g;
    CREATE TABLE ro_log (id int PRIMARY KEY, what text);
    CREATE FUNCTION ro_pure(a int, b int DEFAULT 3) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT a * b % 11';
    CREATE FUNCTION ro_band(a int) RETURNS int STRICT LANGUAGE plpgsql AS $$ BEGIN
        IF a < 5 THEN RETURN 0; ELSIF a < 15 THEN RETURN 100 / a; END IF; RETURN ro_pure(a); END $$;
    CREATE FUNCTION ro_read(k int) RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM ro_item WHERE id = k + 1';
    CREATE FUNCTION ro_sum(k int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE s int := 0; BEGIN
        FOR i IN 1..coalesce(k, 0) % 5 LOOP s := s + i; END LOOP; RETURN s; END $$;
    CREATE FUNCTION ro_rows(k int) RETURNS SETOF ro_item STABLE LANGUAGE plpgsql AS $$ BEGIN
        RETURN QUERY SELECT * FROM ro_item WHERE grp = k % 4 AND id < 12; END $$;
    CREATE FUNCTION ro_note(k int) RETURNS int LANGUAGE sql AS $$
        INSERT INTO ro_log VALUES (k, 'x') ON CONFLICT (id) DO UPDATE SET what = ro_log.what || 'x' RETURNING id $$"""


class Author:
    def __init__(self, rng):
        self.rng = rng

    def pick(self, *choices):
        return self.rng.choice(choices)

    def call(self, *columns):
        given = self.pick(*columns, *columns, str(self.rng.randint(0, 24)))
        if self.rng.random() < 0.2:
            given = self.call(*columns)
        return self.pick("ro_pure({})", "ro_pure(b => 2, a => {})", "ro_band({})", "ro_read({})", "ro_sum({})").format(
            given
        )

    def condition(self):
        test = f"{self.call('i.id', 'i.n')} {self.pick('<', '>', '=')} {self.pick('3', 'i.grp', 'i.id')}"
        return self.pick(test, f"i.grp = 1 AND {test}", f"(i.id < 5 OR {test})", f"i.id = {self.call()}")

    def statement(self):
        value, where = self.call("i.id", "i.n"), f"WHERE {self.condition()}"
        return self.pick(
            f"SELECT id, {value} FROM ro_item i {where}",
            f"SELECT id FROM ro_item i ORDER BY {value}, id LIMIT 5",
            f"SELECT grp, sum({value}) FILTER (WHERE {self.condition()}) FROM ro_item i GROUP BY grp",
            f"SELECT {value}, count(*) FROM ro_item i {where} GROUP BY 1",
            f"SELECT i.id, j.id FROM ro_item i JOIN ro_item j ON j.id = {value} {where}",
            f"SELECT i.id, r.n FROM ro_item i, ro_rows({value}) r {where}",
            f"SELECT * FROM ro_rows({self.call()}) i {where}",
            f"SELECT id FROM ro_item i {where} FOR UPDATE",
            f"UPDATE ro_item i SET n = {self.call('i.id')} {where} RETURNING id, n",
            f"DELETE FROM ro_item i {where} RETURNING id",
            f"INSERT INTO ro_log SELECT ro_note(id + 100) - 100, {value} FROM ro_item i {where} ON CONFLICT DO NOTHING",
        )

    def step(self, depth):
        """One statement of a body, whose variables are `a`, `b`, `r` and `s`."""
        key = self.pick("a", "b", "a + b", "r.id", str(self.rng.randint(0, 30)))
        test = self.pick("FOUND", "NOT FOUND", "a > b", "r IS NULL", "a % 2 = 0", f"{self.call('a', 'b')} > 3")
        simple = [
            f"a := {self.call('a', 'b')} + 1",
            f"b := 20 / ({key} % 7)",
            f"SELECT * INTO r FROM ro_item WHERE id = {key}",
            f"SELECT id, n INTO a, b FROM ro_item WHERE grp = {key} % 4 ORDER BY id",
            f"SELECT id INTO STRICT a FROM ro_item WHERE n = {key}",
            f"UPDATE ro_item SET n = n + {self.pick(1, 70)} WHERE {self.pick('id', 'grp')} = {key}",
            f"DELETE FROM ro_item WHERE id = {key} RETURNING n INTO b",
            f"INSERT INTO ro_item VALUES ({key}, 1, b)",
            f"EXECUTE 'UPDATE ro_item SET grp = 2 WHERE id < $1' USING {key}; GET DIAGNOSTICS b = ROW_COUNT",
            f"PERFORM ro_note(id) FROM ro_item WHERE id = {key}",
            f"IF {test} THEN RAISE 'no' USING ERRCODE = '22TW1'; END IF",
            "s := concat(s, a, '/', b, FOUND, r)",
        ]
        if depth == 0 or self.rng.random() < 0.6:
            return self.pick(*simple)
        inner, other = self.steps(depth - 1), self.steps(depth - 1)
        caught = self.pick("OTHERS", "OTHERS", "data_exception", "unique_violation OR check_violation")
        return self.pick(
            f"IF {test} THEN {inner} ELSE {other} END IF",
            f"FOR i IN 1..3 LOOP {inner} {self.pick('EXIT', 'CONTINUE')} WHEN {test}; a := a + i; END LOOP",
            f"FOR r IN SELECT * FROM ro_item WHERE id < 3 ORDER BY id LOOP {inner} END LOOP",
            *[f"BEGIN {inner} {other} EXCEPTION WHEN {caught} THEN s := concat(s, SQLSTATE); END"] * 3,
        )

    def steps(self, depth):
        return "".join(f"{self.step(depth)}; " for _ in range(self.rng.randint(1, 3)))

    def block(self):
        parts = "".join(
            f"BEGIN {self.steps(2)} EXCEPTION WHEN OTHERS THEN s := concat(s, SQLSTATE); END; " for _ in "ab"
        )
        return f"""DO $$ DECLARE a int := 2; b int := 5; r ro_item; s text; BEGIN {parts}
            INSERT INTO ro_log SELECT coalesce(max(id), 0) + 1000, concat(s, a, b, r) FROM ro_log; END $$"""


def scenario(rng):
    author = Author(rng)
    return Scenario(
        "FUNCTION ro_pure, ro_band, ro_read, ro_sum, ro_rows, ro_note; TABLE ro_item, ro_log",
        SETUP,
        tuple(Statement(author.statement() if rng.random() < 0.6 else author.block()) for _ in range(20)),
        indexes=rng.choice([(), ("CREATE INDEX ON ro_item (grp)", "CREATE INDEX ON ro_item (n)")]),
        contents=("TABLE ro_item", "TABLE ro_log"),
        parameterize=lambda sql: (sql, ()) if sql.startswith("DO") else keys_as_parameters(sql),
        topic="routines",
    )
