"""The shortest leased update: two round trips, each straight to the node that owns the key.

    python direct.py 7 $(leasegrid urls)    counts a scan of parcel 7, and prints how many it has had

Any node serves any key, so a route that is out of date costs a hop and nothing else.
"""

import bisect
import contextlib
import random
import sys
import time

import psycopg
from psycopg.conninfo import conninfo_to_dict

SCHEMA = "CREATE TABLE IF NOT EXISTS parcels (id bigint PRIMARY KEY, scans bigint NOT NULL)"
ROUTES_LAST_SECONDS = 5


class Router:
    """One thread's connections to the owners of a table with an integer key."""

    def __init__(self, table: str, urls: list[str]) -> None:
        self.table = table
        self.urls = {"{host}:{port}".format_map(conninfo_to_dict(url)): url for url in urls}
        self.connections: dict[str, psycopg.Connection] = {}
        self.starts: list[float] = []
        self.owners: list[str] = []
        self.read_at = float("-inf")

    def connection(self, address: str | None = None) -> psycopg.Connection:
        """To the node at `address` if it answers, and otherwise to any other."""
        for node in sorted(
            self.urls, key=lambda node: (node != address, node not in self.connections, random.random())
        ):
            with contextlib.suppress(psycopg.OperationalError):
                if node not in self.connections or self.connections[node].closed:
                    self.connections[node] = psycopg.connect(self.urls[node], autocommit=True, connect_timeout=2)
                return self.connections[node]
        raise ConnectionError("no node answers")

    def to_owner(self, key: int) -> psycopg.Connection:
        if time.monotonic() - self.read_at > ROUTES_LAST_SECONDS:
            # The first tablet has no start. One that starts between two whole keys shows bytes, and is left out.
            tablets = self.connection().execute(
                "SELECT start_key::bigint, sql_addr FROM leasegrid.tablets"
                " WHERE table_name = %s AND coalesce(start_key, '0') ~ '^-?[0-9]+$'",
                (self.table,),
            )
            routes = sorted((float("-inf") if start is None else start, owner) for start, owner in tablets)
            self.starts, self.owners = [start for start, _ in routes], [owner for _, owner in routes]
            self.read_at = time.monotonic()
        return self.connection(self.owners[bisect.bisect_right(self.starts, key) - 1])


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
    router = Router("parcels", urls)
    router.connection().execute(SCHEMA)
    db = router.to_owner(parcel)
    db.execute("INSERT INTO parcels VALUES (%s, 0) ON CONFLICT DO NOTHING", (parcel,))
    print(f"{count_scan(db, parcel)} at {db.info.host}:{db.info.port}")


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
