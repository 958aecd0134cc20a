"""A volatile function in a write's `WHERE` does not see the statement's earlier rows, so the last doctor goes off call."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
LEAVE = "UPDATE doctors SET on_call = false WHERE others_on_call(id) > 0"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE doctors (id int PRIMARY KEY, on_call bool);
        INSERT INTO doctors VALUES (1, true), (2, true), (3, true);
        CREATE FUNCTION others_on_call(me int) RETURNS bigint LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT count(*) FROM doctors WHERE on_call AND id <> me); END $$""")
    try:
        for statement in [f"{LEAVE} AND id = {id}" for id in (1, 2, 3)] if CONTROL else [LEAVE]:
            db.execute(statement)
        got = db.execute("SELECT count(*) FROM doctors WHERE on_call").fetchone()[0]
    except psycopg.errors.FeatureNotSupported:
        got = 1
sys.exit(verdict("1 doctor on call", got, got == 1))
