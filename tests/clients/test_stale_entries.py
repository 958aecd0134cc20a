"""A holder's index entries block others for as long as it has its lease, and no longer."""

import psycopg
import pytest

WRITES = ["UPDATE entries SET n = 1, u = 11 WHERE id = 1", "DELETE FROM entries WHERE id = 1"]
BY_INDEX = "SELECT * FROM entries WHERE u = 20"


@pytest.fixture
def both(url):
    with psycopg.connect(url, autocommit=True) as holder, psycopg.connect(url, autocommit=True) as other:
        holder.execute("""DROP TABLE IF EXISTS entries; CREATE TABLE entries (id int PRIMARY KEY, n int, u int UNIQUE);
            CREATE INDEX ON entries (n); INSERT INTO entries VALUES (1, 0, 10), (2, 0, 20)""")
        other.execute("SET lock_timeout = '20 s'")
        yield holder, other
        holder.execute("ROLLBACK")
        other.execute("SELECT lease_revoke('entries', id) FROM generate_series(1, 3) id")


def state_of(db, sql):
    with pytest.raises(psycopg.Error) as failure:
        db.execute(sql)
    return failure.value.sqlstate


def by_index(db):
    found = "SELECT id, n, u FROM entries WHERE {} ORDER BY id"
    rows = [db.execute(found.format(way)).fetchall() for way in ("true", "n IN (0, 1, 2)", "u IN (10, 11, 12, 20)")]
    assert rows[0] == rows[1] == rows[2]
    return rows[0]


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("end", ["revoked", "expired", "taken over"])
@pytest.mark.parametrize("then", ["COMMIT", BY_INDEX, f"{BY_INDEX}; COMMIT", "SELECT 1 / n FROM entries WHERE id = 2"])
def test_a_successor_passes_them(both, write, end, then):
    holder, successor = both
    ttl = "2 s" if end == "expired" else "1 min"
    (token,) = holder.execute("SELECT lease_acquire('entries', 1, ttl => %s)", [ttl]).fetchone()
    holder.execute(f"BEGIN; {write}")
    if end == "revoked":
        successor.execute("SELECT lease_revoke('entries', 1)")
    with successor.transaction():
        if end == "taken over":
            successor.execute("SELECT lease_use('entries', 1, %s)", [token])
        successor.execute("UPDATE entries SET n = n + 2, u = u + 2 WHERE id = 1")
        if then == BY_INDEX:
            # Only a read of a row that was written since the loss must tell of it.
            successor.execute("DELETE FROM entries WHERE id = 2; INSERT INTO entries VALUES (2, 0, 20)")
    assert state_of(holder, then) == "55L01"
    successor.execute("SELECT lease_revoke('entries', 1)")
    assert by_index(successor) == [(1, 2, 12), (2, 0, 20)]


def test_so_does_one_who_was_waiting_for_a_unique_value(both):
    holder, other = both
    holder.execute("SELECT lease_acquire('entries', 3, ttl => '2 s')")
    holder.execute("BEGIN; INSERT INTO entries VALUES (3, 1, 11)")
    other.execute("UPDATE entries SET u = 11 WHERE id = 2")
    assert state_of(holder, "COMMIT") == "55L01"
    assert by_index(other) == [(1, 0, 10), (2, 0, 11)]


def test_a_live_holder_keeps_them(both):
    holder, other = both
    holder.execute("SELECT lease_acquire('entries', 1, ttl => '1 min')")
    holder.execute(f"BEGIN; {WRITES[0]}; SAVEPOINT s")
    # This lease is given back, and the transaction does not depend on it.
    failing = "WITH l AS MATERIALIZED (SELECT lease_acquire('entries', 2) t) SELECT t / n FROM l, entries WHERE id = 2"
    assert state_of(holder, failing) == "22012"
    holder.execute("ROLLBACK TO s")
    other.execute("SET lock_timeout = '3 s'")
    assert state_of(other, "INSERT INTO entries VALUES (3, 0, 11)") == "55P03"
    holder.execute("COMMIT; SELECT lease_release()")
    assert by_index(other) == [(1, 1, 11), (2, 0, 20)]
