"""A slot must send a transaction within its node's budget, however much longer its messages are than its
stored rows.
"""

import os
import sys
import time

import psycopg
from lib import cluster, memory, verdict

COLUMNS = "ALTER TABLE t " + ", ".join(f"ADD c{n} text DEFAULT '{'x' * 4000}'" for n in range(4))

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    # The control sends more, but its stored rows are over 8 MiB, and so go piece by piece.
    rows = f"INSERT INTO t SELECT generate_series(1, {99000 if os.environ.get('CONTROL') else 50000})"
    # All rows come with the columns that the last one had.
    db.execute(f"{rows}; {COLUMNS}; INSERT INTO t VALUES (0)")
    before = peak = memory(c)[2]
    with psycopg.connect(c.url(2), replication="database", autocommit=True) as reader:
        reader.pgconn.exec_(b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')")
        end = time.monotonic() + 15
        while time.monotonic() < end and peak - before < 512:
            peak = max(peak, memory(c)[2])
            time.sleep(0.05)
        reader.close()
sys.exit(verdict("growth of under 512 MiB, twice the budget", f"{peak - before} MiB", peak - before < 512))
