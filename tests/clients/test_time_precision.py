"""Each way to store or cast a time rounds it to the declared precision, as in PostgreSQL."""

import psycopg
import pytest
from test_foreign_keys import answer

SCHEMA = """
    CREATE DOMAIN tp_tenths AS timestamptz(1);
    CREATE TABLE tp_t (at timestamp(3) PRIMARY KEY, zoned timestamp(0) with time zone DEFAULT '2020-1-1 0:0:0.5Z',
        clock time(2), many timestamp(1)[], own tp_tenths, whole timestamp(0) GENERATED ALWAYS AS (at) STORED);
    CREATE TABLE tp_plain (at timestamptz(3) PRIMARY KEY, other timestamp(0));
    CREATE TABLE tp_child (at timestamp(0) REFERENCES tp_t ON UPDATE CASCADE);
    CREATE VIEW tp_v AS SELECT at::timestamp(1), timestamp(0) '2020-1-1 0:0:0.6' AS fixed FROM tp_t"""
STATEMENTS = """
SELECT t::timestamp(0) FROM unnest('{1999-1-1 0:0:0.5,2000-1-1 0:0:0.5,1960-1-1 0:0:0.6,infinity,NULL}'::text[]) t
SELECT '23:59:59.9'::time(0), @::timestamptz(4), @::tp_tenths, @::timestamp(7), ARRAY[@]::timestamp(2)[]
INSERT INTO tp_t VALUES (@, @, @, ARRAY[@::timestamp, NULL], @) RETURNING *
INSERT INTO tp_t VALUES (@)
INSERT INTO tp_t VALUES (@) ON CONFLICT (at) DO UPDATE SET own = excluded.at + '0.11 s' RETURNING *
SELECT count(*) FROM tp_t WHERE at = @
SELECT count(*) FROM tp_t WHERE at = @::timestamp(3)
UPDATE tp_t SET at = at + '0.0006 s', clock = clock + '0.016 s' RETURNING *
INSERT INTO tp_plain VALUES (@) RETURNING *
UPDATE tp_plain SET other = @ WHERE at = @::timestamptz(3) RETURNING *
INSERT INTO tp_t VALUES ('2021-1-1'); INSERT INTO tp_child VALUES ('2021-1-1 0:0:0.2')
UPDATE tp_t SET at = '2021-1-1 0:0:1.2' WHERE at = '2021-1-1'
UPDATE tp_t SET at = '2021-1-2' WHERE at = '2021-1-1'
TABLE tp_child
ALTER TABLE tp_child ADD plain timestamptz REFERENCES tp_plain; UPDATE tp_child SET plain = @::timestamptz(3)
ALTER TABLE tp_child ALTER plain TYPE timestamptz(0)
ALTER TABLE tp_plain ALTER at TYPE timestamptz(0)
ALTER TABLE tp_child DROP plain, ADD now timestamptz(3) DEFAULT ('now'::text)::timestamp(3) with time zone
ALTER TABLE tp_plain ALTER at TYPE timestamptz(1), ADD late timestamp(2) DEFAULT @
TABLE tp_plain
ALTER TABLE tp_plain ALTER late TYPE timestamp; UPDATE tp_plain SET late = @ RETURNING *
ALTER TABLE tp_plain ADD now timestamp(3) DEFAULT CURRENT_TIMESTAMP
SELECT now = date_trunc('milliseconds', now) FROM tp_plain
TABLE tp_t
TABLE tp_v
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'tp_t'::regclass AND attnum > 0
SELECT column_name, datetime_precision FROM information_schema.columns WHERE table_name = 'tp_t'
SELECT format_type(typbasetype, typtypmod) FROM pg_type WHERE typname = 'tp_tenths'
""".replace("@", "'2020-01-02 03:04:05.678951'")


@pytest.fixture
def both(url, postgres_url):
    with psycopg.connect(url, autocommit=True) as ours, psycopg.connect(postgres_url, autocommit=True) as theirs:
        yield [db.execute(SCHEMA).connection for db in (ours, theirs)]
        for db in ours, theirs:
            db.execute("DROP TABLE tp_t, tp_plain, tp_child CASCADE; DROP DOMAIN tp_tenths")


def test_a_cascade_that_rounds_to_the_old_key_is_refused(both):
    """PostgreSQL accepts it, and leaves an orphan."""
    both[0].execute("INSERT INTO tp_t VALUES ('2022-1-1'); INSERT INTO tp_child VALUES ('2022-1-1')")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        both[0].execute("UPDATE tp_t SET at = '2022-1-1 0:0:0.2' WHERE at = '2022-1-1'")
    both[0].execute("DELETE FROM tp_child WHERE at = '2022-1-1'; DELETE FROM tp_t WHERE at = '2022-1-1'")


def test_statements_round_alike(both):
    answers = [(sql, *(answer(db, sql) for db in both)) for sql in STATEMENTS.strip().splitlines()]
    assert not "\n".join(f"{sql}\n{ours}\n{theirs}" for sql, ours, theirs in answers if ours != theirs)


@pytest.mark.parametrize("count", [3, 40_000])
def test_copy_and_updates_of_any_size_round_alike(both, count):
    def written(db):
        with db.cursor().copy("COPY tp_plain FROM STDIN") as copy:
            copy.write("".join(f"{1990 + n}-01-01 0:0:0.1235\t2020-01-01 0:0:0.{n}\n" for n in range(count)))
        db.execute("UPDATE tp_plain SET other = other + '0.7 s'")
        return db.execute("SELECT at::text, other::text FROM tp_plain ORDER BY 1").fetchall()

    assert written(both[0]) == written(both[1])
