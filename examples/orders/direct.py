"""The shortest leased update: two round trips, each straight to the node that owns the key.

python direct.py 7 $(leasegrid urls)    counts a scan of parcel 7, and prints how many it has had
"""

import sys

import psycopg
from routing import RoutingPool

SCHEMA = "CREATE TABLE IF NOT EXISTS parcels (id bigint PRIMARY KEY, scans bigint NOT NULL)"


def count_scan(db: psycopg.Connection, parcel: int) -> int:
    """Fails with 55L01 if the lease ran out in between. Nothing was saved then, and it can be called again."""
    # A read that is sent along with an acquire is answered from its grant.
    with db.pipeline():
        acquire = db.execute("SELECT lease_acquire('parcels', %s)", (parcel,))
        read = db.execute("SELECT scans FROM parcels WHERE id = %s", (parcel,))
    [(token,)], [(scans,)] = acquire.fetchall(), read.fetchall()
    # Work outside the database goes here. Then one log record has both the row and the lease's end.
    write = "UPDATE parcels SET scans = %s WHERE id = %s RETURNING lease_release(%s)"
    db.execute(write, (scans + 1, parcel, token))
    return int(scans + 1)


def main(parcel: int, urls: list[str]) -> None:
    with RoutingPool(urls, "parcels") as pool:
        with pool.connection() as db:
            db.execute(SCHEMA)
        pool.refresh()
        with pool.connection(parcel) as db:
            db.execute("INSERT INTO parcels VALUES (%s, 0) ON CONFLICT DO NOTHING", (parcel,))
            print(f"{count_scan(db, parcel)} at {db.info.host}:{db.info.port}")


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
