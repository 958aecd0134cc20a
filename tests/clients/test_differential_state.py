"""What a session keeps between statements is as in PostgreSQL: its last value, its cursors and its statements."""

from twins import assert_alike, connect, scripts


@scripts("""
its sequence is gone
CREATE SEQUENCE s ¦ SELECT nextval('s') ¦ DROP SEQUENCE s ¦ SELECT lastval()

its privilege is gone
CREATE SEQUENCE s ¦ GRANT UPDATE ON SEQUENCE s TO ann ¦ ann> SELECT nextval('s') ¦ ann> SELECT lastval()

nothing was drawn
CREATE SEQUENCE s ¦ SELECT setval('s', 5) ¦ SELECT lastval()
WITH set AS MATERIALIZED (SELECT setval('s', g) FROM generate_series(1, 3) g) SELECT *, lastval() FROM set
SELECT *, lastval() FROM (SELECT setval('s', g) FROM generate_series(1, 3) g) own
""")
def test_lastval(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


@scripts("""
declared domains
CREATE SCHEMA shop ¦ SET search_path = shop ¦ CREATE DOMAIN code AS varchar(2) NOT NULL CHECK (VALUE <> 'no')
CREATE DOMAIN "Day" AS timestamp(0) ¦ CREATE DOMAIN short AS code CHECK (length(VALUE) = 1)
PREPARE q(code, "Day", short) AS SELECT $1 || '', $2::text ¦ RESET search_path
EXECUTE q('a', '2027-01-01 10:00:00.7', 'b') ¦ EXECUTE q('abc', NULL, 'b') ¦ EXECUTE q('no', NULL, 'b')
EXECUTE q('a', NULL, NULL) ¦ EXECUTE q('a', NULL, 'bc')
ALTER DOMAIN shop.code DROP NOT NULL ¦ EXECUTE q(NULL, NULL, 'b')
DEALLOCATE q ¦ PREPARE q(text) AS SELECT $1 ¦ EXECUTE q('no')
""")
def test_parameters(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_a_parse_declares_a_domain(db):
    db.execute("BEGIN; CREATE DOMAIN st_price AS numeric(10, 2) CHECK (VALUE >= 0)")
    oids = db.execute("SELECT oid FROM pg_type WHERE typname = 'st_price'").fetchone()
    assert db.pgconn.exec_params(b"SELECT $1", [b"1.239"], oids).get_value(0, 0) == b"1.24"
    assert b"violates check" in db.pgconn.exec_params(b"SELECT $1", [b"-1"], oids).error_message
    db.execute("ROLLBACK")


def test_a_count_of_0_means_the_current_row(url, postgres_url):
    def tags(url):
        with connect(url) as db:
            db.execute("BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT generate_series(1, 2)")
            steps = b"MOVE 0, FETCH 2, MOVE 0, MOVE 0, FETCH 1, MOVE 0".split(b", ")
            return [db.pgconn.exec_(step + b" c").command_status for step in steps]

    assert tags(url) == tags(postgres_url)
