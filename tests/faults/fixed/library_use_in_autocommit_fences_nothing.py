"""The Python library's `use` on a connection in autocommit returns as if it had worked, and hides the server's warning.
The write that follows is unfenced, so a holder whose lease has gone overwrites its successor's update.

With CONTROL=1 the connection is not in autocommit."""

import os
import sys
import warnings
from pathlib import Path

import lib
import psycopg
from lib import verdict
from shared import shared_cluster

sys.path.insert(0, str(Path(os.environ.get("PROJECT") or Path(lib.__file__).parents[3]) / "clients/python"))
from leasegrid import Lease

CONTROL = os.environ.get("CONTROL") == "1"
warnings.simplefilter("error", UserWarning)
warnings.simplefilter("error", RuntimeWarning)

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(2), autocommit=True) as successor,
    psycopg.connect(c.url(1), autocommit=not CONTROL) as db,
):
    successor.execute(
        "CREATE TABLE shipments (id int PRIMARY KEY, status text); INSERT INTO shipments VALUES (42, 'new')"
    )
    with Lease(lambda: psycopg.connect(c.url(1)), "shipments", 42) as held:
        try:
            held.use(db)
            outcome = "saved"
        except Exception as error:  # Refusing such a connection is right.
            outcome = repr(error)
        successor.execute("SELECT lease_revoke('shipments', 42)")
        successor.execute("SELECT lease_acquire('shipments', 42, wait => '30s')")
        successor.execute("UPDATE shipments SET status = 'cancelled' WHERE id = 42 RETURNING lease_release()")
        try:
            if outcome == "saved":
                db.execute("UPDATE shipments SET status = 'loaded' WHERE id = 42")
                db.commit()
        except psycopg.Error as error:
            outcome = error.sqlstate
    [status] = successor.execute("SELECT status FROM shipments").fetchone()
sys.exit(verdict(("an error", "cancelled"), (outcome, status), status == "cancelled"))
