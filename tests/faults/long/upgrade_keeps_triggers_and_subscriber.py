"""A cluster of 0.6.0 ($LEASEGRID_V6) has a procedure, a trigger, a followed archive and PostgreSQL as a subscriber. Under
load it is upgraded by the manual's steps, goes back, goes forward again, and is finalized. Every acknowledged transfer must
be in its tables, with its trigger's row, and so in the subscriber's and the archive's. No short block may fail for its snapshot."""

import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import cluster as nodes
import psycopg
from lib import cluster, verdict

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "promises"))
from subscription import any_node, postgres

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V6"]
TABLES = """CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE transfers (id bigint PRIMARY KEY);
    CREATE TABLE audit (id bigint PRIMARY KEY)"""
CODE = """INSERT INTO accounts SELECT generate_series(1, 200), 0; CREATE PUBLICATION everything FOR ALL TABLES;
    CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
    CREATE TRIGGER audited AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION audited();
    CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(balance) FROM accounts';
    CREATE PROCEDURE transfer(own bigint, low int, high int) LANGUAGE plpgsql AS $$BEGIN
      UPDATE accounts SET balance = balance - 1 WHERE id = low; UPDATE accounts SET balance = balance + 1 WHERE id = high;
      INSERT INTO transfers VALUES (own); END$$"""
ALL = "TABLE accounts ORDER BY 1", "TABLE transfers ORDER BY 1", "TABLE audit ORDER BY 1"
# A client of the node that stops.
EXPECTED = {"57P01", None}
done, acknowledged, errors = threading.Event(), set(), Counter()


def transfer(db):
    own = random.getrandbits(60)
    db.execute("CALL transfer(%s, %s, %s)", [own, *sorted(random.sample(range(1, 201), 2))])
    acknowledged.add((own,))


def audit(db):
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1", prepare=False)
    time.sleep(0.5)
    if db.execute("SELECT total()").fetchone() != (0,):
        errors["wrong total"] += 1
    db.execute("COMMIT")


def client(work):
    while not done.is_set():
        try:
            with psycopg.connect(c.url(random.choice(c.members)), autocommit=True) as db:
                while not done.wait(0.01):
                    work(db)
        except psycopg.Error as error:
            errors[error.sqlstate] += 1


def roll(program):
    nodes.BIN = program
    for node in c.members:
        c.signal(node, signal.SIGTERM)
        c.procs[node].wait(60)
        c.reap()
        c.start(node)
        assert not (problems := c.wait_healthy(60)), problems
        time.sleep(2)
    print(len(acknowledged), "transfers so far")


def follow():
    return subprocess.Popen([nodes.BIN, "archive", "follow", archive, "--url", c.url(1)])


def until(condition):
    deadline = time.monotonic() + 60
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.5)


def rows(db):
    return [db.execute(sql).fetchall() for sql in ALL]


def is_archived(clock):
    last = nodes.cli("archive", "list", archive)[1].splitlines()[-1]
    return last.startswith("any moment from backup 1 ") and int(last.split()[-1][:-1]) > clock


# PostgreSQL runs as another user, who must reach its folder in the one that this script was given.
os.chmod(tempfile.gettempdir(), os.stat(tempfile.gettempdir()).st_mode | 0o011)
nodes.BIN = OLD
with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c, postgres() as copy:
    archive = f"{c.root}/archive"
    with psycopg.connect(c.url(1), autocommit=True) as db:
        db.execute(f"{TABLES}; {CODE}")
    copy.execute(TABLES)
    source = any_node([c.url(node) for node in c.members])
    copy.execute(f"CREATE SUBSCRIPTION back CONNECTION $${source}$$ PUBLICATION everything")
    clients = [threading.Thread(target=client, args=[work], daemon=True) for work in [transfer] * 6 + [audit] * 4]
    follower = follow()
    for thread in clients:
        thread.start()
    for program in NEW, OLD, NEW:
        roll(program)
        follower.kill()
        follower = follow()
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    roll(NEW)
    done.set()
    for thread in clients:
        thread.join()
    with psycopg.connect(c.url(1), autocommit=True) as db:
        saved, [clock] = rows(db), db.execute("SELECT leasegrid_clock(0)").fetchone()
        until(lambda: rows(copy) == saved and is_archived(clock))
        follower.kill()
        got = {
            "lost": acknowledged - set(saved[1]),
            "unaudited": saved[1] != saved[2],
            "subscriber": rows(copy) != saved,
        }
        for table, expected in zip(["accounts", "transfers", "audit"], saved, strict=True):
            said = nodes.cli("archive", "restore", archive, "--table", table, "--as", f"old_{table}", "--url", c.url(1))
            got[table] = said[0] and said or db.execute(f"TABLE old_{table} ORDER BY 1").fetchall() != expected
    print(errors)
    got |= {"errors": set(errors) - EXPECTED, "exits": c.exits, "idle": len(acknowledged) < 1000}
sys.exit(verdict("nothing lost, and no other error", got, not any(got.values())))
