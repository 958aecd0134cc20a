"""One statement saves the present tenant and then switches to another. The first call must give the old one."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

# The trigger is that the first function is stable.
VOLATILITY = "VOLATILE" if os.environ.get("CONTROL") else "STABLE"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1), (2);
        CREATE FUNCTION tenant() RETURNS int LANGUAGE plpgsql {VOLATILITY}
            AS $$ BEGIN RETURN (SELECT id FROM tenants WHERE id = current_setting('app.tenant')::int); END $$;
        CREATE FUNCTION switch_to(id int) RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN PERFORM set_config('app.tenant', id::text, false); RETURN id; END $$;
        SET app.tenant = 1""")
    got = db.execute("SELECT * FROM tenant() AS earlier, switch_to(2) AS later").fetchone()
sys.exit(verdict((1, 2), got, got == (1, 2)))
