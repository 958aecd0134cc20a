"""A client has sent a large part of a COPY, and is slow with the rest. Meanwhile an operator removes three of eleven
nodes, one after another. Each removal must wait for the load, or leave it whole. The control removes nobody."""

import asyncio
import glob
import hashlib
import os
import shutil
import sys
import time

import psycopg
from cluster import cli
from lib import ask, cluster, verdict

ROWS = 350_000

with cluster("--memory-mib 512 --row-cache-mib 16", nodes=11) as c, psycopg.connect(c.url(1), autocommit=True) as conn:
    conn.execute("CREATE TABLE parcels (id int PRIMARY KEY, note text)")

    def line(k):
        return f"{k}\t{hashlib.sha256(str(k).encode()).hexdigest()}\n"

    def has_rows(i):
        return any(os.path.getsize(f) > 1 << 20 for f in glob.glob(f"{c.dir(i)}/segments/*[ty]"))

    try:
        with conn.cursor().copy("COPY parcels FROM STDIN") as copy:
            copy.write("".join(map(line, range(1, ROWS))))
            while conn.pgconn.flush():
                pass
            time.sleep(4)
            holders = [i for i in reversed(c.members) if i != 1 and has_rows(i)]
            assert len(holders) >= 5, holders
            for i in [] if os.environ.get("CONTROL") == "1" else holders[:3]:
                code, said = cli("remove", i, "--dir", c.dir(1), timeout=15)
                print(f"remove {i}, which has a shard of the load:", said.strip().splitlines()[-1])
                if code:
                    break
                c.kill(i)
                shutil.rmtree(c.dir(i))
            copy.write(line(ROWS))
        got = asyncio.run(ask(c, 1, "SELECT count(*), sum(length(note)) FROM parcels"))
    except psycopg.Error as error:
        got = f"ERROR {error.sqlstate}: {error}"
    expected = [[str(ROWS), str(64 * ROWS)]]
sys.exit(verdict(expected, got, got == expected))
