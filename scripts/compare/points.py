"""usage: points.py URL read|update CLIENTS SECONDS

Prints the statements a second that psycopg ran, after a second's warm-up.
"""

import random
import sys
import time
from multiprocessing import Pool

import psycopg

STATEMENTS = {
    "read": "SELECT version, manifest FROM parcels WHERE id = %s",
    "update": "UPDATE parcels SET version = version + 1 WHERE id = %s",
}


def rate(url: str, statement: str, seconds: float) -> float:
    with psycopg.connect(url, autocommit=True) as db, db.cursor() as cursor:
        start, done = time.monotonic() + 1, 0
        while (now := time.monotonic()) < start + seconds:
            assert cursor.execute(statement, [random.randint(1, 1_000_000)]).rowcount == 1
            done += now >= start
        return done / seconds


if __name__ == "__main__":
    url, work, clients, seconds = sys.argv[1:]
    with Pool(int(clients)) as pool:
        print(round(sum(pool.starmap(rate, [(url, STATEMENTS[work], float(seconds))] * int(clients), chunksize=1))))
