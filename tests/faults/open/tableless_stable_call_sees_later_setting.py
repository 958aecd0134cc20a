"""One statement saves the present tenant and then switches to another. The first call must give the old one."""

import os
import sys

import psycopg
from lib import cluster, verdict

# The trigger is that the first function reads no table.
SETTING = "current_setting('app.tenant')::int"
VALUE = f"(SELECT {SETTING} FROM tenants)" if os.environ.get("CONTROL") else SETTING

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1);
        CREATE FUNCTION tenant() RETURNS int LANGUAGE plpgsql STABLE
            AS $$ BEGIN RETURN {VALUE}; END $$;
        CREATE FUNCTION switch_to(id int) RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN PERFORM set_config('app.tenant', id::text, false); RETURN id; END $$;
        SET app.tenant = 1""")
    got = db.execute("SELECT * FROM tenant() AS earlier, switch_to(2) AS later").fetchone()
sys.exit(verdict((1, 2), got, got == (1, 2)))
