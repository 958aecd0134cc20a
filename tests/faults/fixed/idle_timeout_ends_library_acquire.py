"""The library's acquire must outlast a pooled connection that the node has ended for being idle."""

import os
import sys
import time
from pathlib import Path

import lib
import psycopg
from lib import cluster, verdict
from psycopg_pool import ConnectionPool

sys.path.insert(0, str(Path(os.environ.get("PROJECT") or Path(lib.__file__).parents[3]) / "clients/python"))
from leasegrid import Lease

CONTROL = bool(os.environ.get("CONTROL"))

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    options = {} if CONTROL else {"options": "-c idle_session_timeout=1s"}
    with ConnectionPool(c.url(2), kwargs=options, min_size=1, max_size=1) as pool:
        pool.wait()
        time.sleep(2)
        if CONTROL:
            # Its connection is ended too, but with another code.
            db.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
        try:
            with Lease(pool.connection, "t", 1, wait=10):
                got = "the lease"
        except psycopg.Error as error:
            got = f"{error.sqlstate}: {error}"
sys.exit(verdict("the lease", got, got == "the lease"))
