"""A role's table refers to the administrator's with ON DELETE CASCADE, and has a trigger whose WHEN calls the role's
function. The administrator deletes a parent. As in PostgreSQL 18, the function must run as the child's owner, who may not
read the private table. CONTROL=1 calls it from the trigger's body."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def login(c, node, user="leasegrid"):
    secret = {} if user == "leasegrid" else {"user": user, "password": "secret"}
    return psycopg.connect(c.url(node), autocommit=True, prepare_threshold=None, **secret)


def answer(db, sql):
    """The rows, or the error's code."""
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "ok"
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def main(c):
    admin = login(c, 1)
    admin.execute("CREATE USER ann PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO ann")
    admin.execute(
        "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2); GRANT ALL ON parent TO ann"
    )
    admin.execute("CREATE TABLE private (v text); INSERT INTO private VALUES ('hidden')")
    ann = login(c, 2, "ann")
    ann.execute("CREATE TABLE seen (who text, v text)")
    ann.execute("""CREATE FUNCTION look() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO seen SELECT current_user, v FROM private;
        RETURN 2;
    EXCEPTION WHEN insufficient_privilege THEN
        INSERT INTO seen VALUES (current_user, 'denied');
        RETURN 2;
    END $$""")
    ann.execute(
        "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN coalesce(NEW, OLD); END $$"
        % ("PERFORM look();" if CONTROL else "PERFORM 1;")
    )
    ann.execute("CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE)")
    when = "" if CONTROL else "WHEN (look() > 0)"
    ann.execute(f"CREATE TRIGGER t BEFORE DELETE ON child FOR EACH ROW {when} EXECUTE FUNCTION pass()")
    ann.execute("INSERT INTO child VALUES (1)")
    print("the administrator's DELETE gave", answer(admin, "DELETE FROM parent WHERE id = 1"))
    got = answer(ann, "TABLE seen")
    return verdict([("ann", "denied")], got, all(row == ("ann", "denied") for row in got))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
