"""Each kind of write takes a row through its triggers as PostgreSQL does. See docs/triggers.md."""

from twins import assert_alike

TABLES = """
CREATE TABLE log (turn serial PRIMARY KEY, entry text)
CREATE TABLE p (id int PRIMARY KEY)
CREATE TABLE c (id int PRIMARY KEY, a int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE,
  b int DEFAULT 9 REFERENCES p ON DELETE SET NULL ON UPDATE SET DEFAULT,
  n int, g int GENERATED ALWAYS AS (a * 2) STORED)
CREATE TABLE d (c int REFERENCES c ON DELETE CASCADE)
INSERT INTO p VALUES (1), (2), (3), (4), (9)
INSERT INTO c VALUES (1, 2, 3, 0), (2, 1, 3, 0), (3, 1, 4, 0), (4, 9, 4, 0)
INSERT INTO d VALUES (2)
CREATE FUNCTION note(what text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (entry) SELECT format('%s at %s sees %s', what, pg_trigger_depth(), array_agg(c ORDER BY id)) FROM c;
  RETURN true; END $$
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  PERFORM note(concat_ws(' ', TG_NAME, TG_OP, OLD, NEW)); RETURN coalesce(NEW, OLD); END $$
"""
TRIGGERS = [
    "BEFORE INSERT OR UPDATE OR DELETE ON c FOR EACH ROW",
    "AFTER INSERT OR UPDATE OR DELETE ON c FOR EACH ROW WHEN (note('when'))",
    "BEFORE UPDATE OF a ON c FOR EACH ROW",
    "AFTER UPDATE OF b ON c FOR EACH ROW",
    "BEFORE UPDATE OF id ON c FOR EACH ROW",
    "AFTER UPDATE OF g ON c FOR EACH ROW",
    "BEFORE DELETE ON d FOR EACH ROW WHEN (note('when'))",
]
WRITES = [
    "INSERT INTO c VALUES (5, 1, 1), (6, 2, 2)",
    "INSERT INTO c VALUES (1, 1, 1), (5, 2, 2) ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = 1",
    "UPDATE c SET n = n + 1 WHERE id < 3",
    "UPDATE c SET a = 9 WHERE id < 3",
    "DELETE FROM c WHERE id > 2",
    "MERGE INTO c USING (VALUES (1), (5)) s (id) ON c.id = s.id WHEN MATCHED THEN UPDATE SET n = 1"
    " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, 1)",
    "DELETE FROM p WHERE id < 3",
    "DELETE FROM p WHERE id IN (3, 4)",
    "UPDATE p SET id = id + 10 WHERE id < 3",
    "UPDATE p SET id = id + 10 WHERE id IN (3, 4)",
]


def test_each_write_fires_as_in_postgresql(url, postgres_url):
    steps = TABLES.strip().replace("\n  ", " ").split("\n")
    for triggers in [[own] for own in TRIGGERS] + [TRIGGERS[:6]]:
        steps += [f"CREATE TRIGGER t{n} {own} EXECUTE FUNCTION fire()" for n, own in enumerate(triggers)]
        for write in WRITES:
            steps += ["BEGIN", write, f"SELECT entry FROM log ORDER BY turn /* {triggers} {write} */", "ROLLBACK"]
        steps += [f"DROP TRIGGER t{n} ON {own.split(' ON ')[1][0]}" for n, own in enumerate(triggers)]
    assert_alike(" ¦ ".join(steps), url, postgres_url)
