"""A PL/pgSQL branch that is not taken must not fail for its constant arguments. The control's body is not inlined."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

DECLARE = "DECLARE unused int;" if os.environ.get("CONTROL") == "1" else ""
SETUP = f"""CREATE TABLE t (wanted bool); INSERT INTO t VALUES (false);
    CREATE FUNCTION share(a int, b int, wanted bool) RETURNS int LANGUAGE plpgsql
    AS $$ {DECLARE} BEGIN IF wanted THEN RETURN a / b; END IF; RETURN -1; END $$"""

with shared_cluster() as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(SETUP)
    try:
        got = db.execute("SELECT share(1, 0, wanted) FROM t").fetchone()[0]
    except psycopg.Error as error:
        got = error.sqlstate
sys.exit(verdict(-1, got, got == -1))
