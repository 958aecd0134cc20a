"""Writes of every kind on a parent and a child with random triggers, whose effects do not depend on the rows' order."""

from ..scenario import Scenario, Statement, keys_as_parameters

SETUP = """
    CREATE TABLE tr_lot (id int PRIMARY KEY, grp int, n int CHECK (n < 500), edits int NOT NULL DEFAULT 0);
    CREATE TABLE tr_part (id int PRIMARY KEY, grp int REFERENCES tr_lot ON DELETE {action} ON UPDATE CASCADE, n int,
        edits int NOT NULL DEFAULT 0);
    CREATE TABLE tr_log (what text PRIMARY KEY, times int);
    INSERT INTO tr_lot SELECT g, g % 4, nullif(g * 7 % 31, 4) FROM generate_series(1, 40) g;
    INSERT INTO tr_part SELECT g, 1 + g % 20, g FROM generate_series(1, 40) g;
    CREATE FUNCTION tr_note(line text) RETURNS void LANGUAGE sql AS $$
        INSERT INTO tr_log VALUES (line, 1) ON CONFLICT (what) DO UPDATE SET times = tr_log.times + 1 $$;
    CREATE FUNCTION tr_fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM tr_note(concat(TG_NAME, TG_OP, OLD, NEW));
        IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
    CREATE FUNCTION tr_stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.edits := coalesce(OLD.edits, 10) + 1; RETURN NEW; END $$;
    CREATE FUNCTION tr_double() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := NEW.n * 2; RETURN NEW; END $$;
    CREATE FUNCTION tr_skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.n % 3 = 0 THEN RETURN NULL; END IF; NEW.n := NEW.n + 1; RETURN NEW; END $$;
    CREATE FUNCTION tr_sum() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM tr_note(concat(TG_NAME, count(*), '/', sum(n), '/', sum(edits))) FROM changed; RETURN NULL; END $$;
    CREATE FUNCTION tr_settle() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'"""
FUNCTIONS = "tr_note, tr_fire, tr_stamp, tr_double, tr_skip, tr_sum, tr_settle"


def trigger(rng, name):
    table = rng.choice(["tr_lot", "tr_lot", "tr_part"])
    update = rng.choice(["UPDATE", "UPDATE", "UPDATE OF n", "UPDATE OF grp, id"])
    events = " OR ".join(rng.sample(["INSERT", update, "DELETE"], rng.randint(1, 3)))
    changes = rng.choice([update, f"INSERT OR {update}"])
    when = rng.choice(["", "WHEN (NEW.n > 9)", "WHEN (OLD.* IS DISTINCT FROM NEW.*)"])
    time, setter = rng.choice(["BEFORE", "AFTER"]), rng.choice(["tr_stamp", "tr_double"])
    event, side = rng.choice([("INSERT", "NEW"), ("UPDATE", "NEW"), ("UPDATE", "OLD"), ("DELETE", "OLD")])
    kind, rest, function = rng.choice(
        [
            ("", f"BEFORE {update} ON {table} FOR EACH ROW {when}", setter),
            ("", f"BEFORE {changes} ON {table} FOR EACH ROW", setter),
            # Skipping a foreign key's action would leave orphans.
            ("", f"BEFORE {changes} ON tr_lot FOR EACH ROW", "tr_skip"),
            ("", f"{time} {events} ON {table} FOR EACH ROW", "tr_fire"),
            ("", f"{time} {update} ON {table} FOR EACH ROW {when}", "tr_fire"),
            ("", f"{time} {events} ON tr_lot", "tr_fire"),
            ("", f"AFTER {event} ON {table} REFERENCING {side} TABLE changed", "tr_sum"),
            ("CONSTRAINT", f"AFTER {events} ON {table} INITIALLY DEFERRED FOR EACH ROW", "tr_fire"),
        ]
    )
    return f"CREATE {kind} TRIGGER {name} {rest} EXECUTE FUNCTION {function}()"


def statement(rng):
    table, key = rng.choice(["tr_lot", "tr_lot", "tr_part"]), rng.randint(1, 45)
    where = rng.choice([f"id = {key}", f"id = {key}", f"id >= {key}", f"grp = {key % 4}", f"n < {key}"])
    value, returning = rng.choice(["n + 1", "n", "NULL", "300", "id"]), rng.choice(["", " RETURNING *"])
    rows = f"SELECT g, 1 + g % 3, g FROM generate_series({key}, {key + rng.choice([0, 2, 30])}) g"
    return rng.choice(
        [
            *[f"UPDATE {table} SET n = {value} WHERE {where}{returning}"] * 3,
            f"UPDATE {table} SET id = id + 1000 WHERE {where} AND id < 1000{returning}",
            f"DELETE FROM {table} WHERE {where}{returning}",
            f"INSERT INTO {table} VALUES ({key + 40}, 1, {key}){returning}",
            f"INSERT INTO {table} SELECT id + 100, grp, n FROM {table} WHERE {where}{returning}",
            f"INSERT INTO {table} {rows} ON CONFLICT DO NOTHING{returning}",
            f"INSERT INTO {table} {rows} ON CONFLICT (id) DO UPDATE SET n = excluded.n{returning}",
            f"""MERGE INTO {table} t USING ({rows}) s (id, grp, n) ON t.id = s.id
                WHEN MATCHED AND s.n % 5 = 0 THEN DELETE
                WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.grp, s.n)""",
            f"WITH d AS (DELETE FROM tr_part WHERE {where} RETURNING n) UPDATE tr_lot SET n = 1 WHERE id IN (TABLE d)",
        ]
    )


def scenario(rng):
    setup = SETUP.format(action=rng.choice(["CASCADE", "SET NULL"]))
    triggers = [trigger(rng, name) for name in "abcdef"[: rng.choice([1, 2, 4, 6])]]
    return Scenario(
        f"TABLE tr_lot, tr_part, tr_log; FUNCTION {FUNCTIONS}",
        "; ".join([setup, *triggers]),
        tuple(Statement(statement(rng)) for _ in range(20)),
        indexes=rng.choice([(), ("CREATE INDEX ON tr_lot (n)", "CREATE INDEX ON tr_part (grp)")]),
        # Some paths look before a commit, which would fire the deferred triggers.
        contents=("SELECT tr_settle()", "TABLE tr_lot", "TABLE tr_part", "TABLE tr_log"),
        parameterize=keys_as_parameters,
        topic="triggers",
    )
