"""A later position must not compare as less than an earlier one."""

import os
import sys
import time

import psycopg
from lib import verdict
from shared import shared_cluster

IS_LATER = "pg_wal_lsn_diff(now, %s) >= 0" if os.environ.get("CONTROL") else "now >= %s"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    [earlier], wrong, end = db.execute("SELECT pg_current_wal_lsn()").fetchone(), [], time.monotonic() + 15
    while time.monotonic() < end and not wrong:
        try:
            sql = f"SELECT now, {IS_LATER} FROM (SELECT pg_current_wal_lsn() AS now) AS present"
            later, is_later = db.execute(sql, [earlier]).fetchone()
        except psycopg.errors.FeatureNotSupported:
            break
        wrong, earlier = [] if is_later else [f"{later} < {earlier}"], later
sys.exit(verdict("no position before an earlier one", wrong, not wrong))
