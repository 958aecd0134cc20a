"""The routing pool of examples/orders."""

import runpy
import time
from contextlib import suppress

import psycopg
import pytest
from conftest import ROOT, Cluster, free_ports

RoutingPool = runpy.run_path(ROOT / "examples/orders/routing.py")["RoutingPool"]
KEYS = range(0, 4000, 200)


@pytest.fixture
def cluster(tmp_path):
    """With small tablets."""
    cluster = Cluster(tmp_path)
    try:
        cluster.command("up", "--detach", "--port", free_ports(), "--", "--split-kib", 16)
        yield cluster
    finally:
        cluster.command("down")


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_keys_go_to_their_owners_and_elsewhere_once_an_owner_has_died(cluster):
    def scan(key):
        with pool.connection(key) as db:
            db.execute("UPDATE parcels SET scans = scans + 1 WHERE id = %s", (key,))
            return f"{db.info.host}:{db.info.port}"

    def all_go_to_their_owners():
        pool.refresh()
        with pool.connection() as db:
            sql = "SELECT start_key::int, sql_addr FROM leasegrid.tablets WHERE table_name = 'parcels'"
            sql += " AND coalesce(start_key, '0') ~ '^[0-9]+$'"
            tablets = db.execute(sql + " ORDER BY 1 DESC NULLS LAST").fetchall()
        owners = [next(owner for start, owner in tablets if start is None or start <= key) for key in KEYS]
        return len(set(owners)) > 2 and [scan(key) for key in KEYS] == owners

    with RoutingPool(cluster.urls[:1], "parcels", refresh_seconds=3600) as pool:
        with pool.connection() as db:
            db.execute("CREATE TABLE parcels (id int PRIMARY KEY, scans int, note text)")
            db.execute("INSERT INTO parcels SELECT g, 0, md5(g::text) FROM generate_series(0, 3999) g")
        until(all_go_to_their_owners)

        dead = scan(0)
        cluster.kill(next(index for index, url in enumerate(cluster.urls) if dead in url))

        def goes_elsewhere():
            with suppress(psycopg.OperationalError):
                return scan(0) != dead

        until(goes_elsewhere)
        assert dead not in [scan(key) for key in KEYS]
