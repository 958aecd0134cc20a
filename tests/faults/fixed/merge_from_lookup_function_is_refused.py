"""The source of a MERGE looks up rows of the target with a function. It reads none that the statement writes."""

import os
import sys

import psycopg
from lib import cluster, verdict

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility, which is the default.
    volatility = "STABLE" if os.environ.get("CONTROL") else ""
    db.execute(f"""
        CREATE TABLE staff (id int PRIMARY KEY, name text, boss int); INSERT INTO staff VALUES (1, 'ann', NULL);
        CREATE TABLE hired (id int, name text, boss text); INSERT INTO hired VALUES (2, 'bo', 'ann'), (3, 'cy', 'ann');
        CREATE FUNCTION id_of(text) RETURNS int {volatility} LANGUAGE sql AS 'SELECT id FROM staff WHERE name = $1'""")
    try:
        db.execute("""
            MERGE INTO staff s USING (SELECT id, name, id_of(boss) AS boss FROM hired) h ON h.id = s.id
            WHEN MATCHED THEN UPDATE SET boss = h.boss WHEN NOT MATCHED THEN INSERT VALUES (h.id, h.name, h.boss)""")
        got = db.execute("SELECT id FROM staff WHERE boss = 1 ORDER BY 1").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict([(2,), (3,)], got, got == [(2,), (3,)]))
