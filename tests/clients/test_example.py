"""The example order service takes each step exactly once, while two nodes die under it."""

import json
import subprocess
import sys
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from conftest import ROOT

ORDERS = 60


def test_the_order_service_survives_dying_nodes(own_cluster):
    command = [sys.executable, ROOT / "examples/orders/service.py", "--port", "0", *own_cluster.urls]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as service:
        try:
            check(service.stdout.readline().split()[-1], own_cluster)
        finally:
            service.kill()


def check(address, cluster):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def request(path, body=None):
        try:
            with direct.open(address + path, body and json.dumps(body).encode(), timeout=120) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    with ThreadPoolExecutor(6) as clients:
        placed = clients.map(lambda n: request("/orders", {"id": n // 2, "item": "crate"})[0], range(2 * ORDERS))
        assert set(placed) == {200}
        # Four callers race for each order's three steps.
        advances = [clients.submit(request, f"/orders/{n // 4}/advance", {"go": 1}) for n in range(4 * ORDERS)]
        for node, after in [(0, ORDERS // 2), (5, 2 * ORDERS)]:
            advances[after].result()
            cluster.kill(node)
        for order in range(ORDERS):
            replies = [advance.result() for advance in advances[4 * order : 4 * order + 4]]
            assert sorted(status for status, _ in replies) == [200, 200, 200, 409], replies
            assert request(f"/orders/{order}")[1]["history"] == ["placed", "packed", "shipped", "delivered"]
    assert request("/orders/999")[0] == 404 and request("/orders", {"id": "x"})[0] == 400


def test_the_direct_client_goes_to_the_owner_and_loses_no_update(own_cluster):
    # Beside other tests' tables, its tablet could move between the scan and the question of its owner.
    urls = own_cluster.urls

    def scan(_):
        command = [sys.executable, ROOT / "examples/orders/direct.py", "7", *urls]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()

    first = scan(0)
    with psycopg.connect(urls[0]) as db:
        owners = db.execute("SELECT sql_addr FROM leasegrid.tablets WHERE table_name = 'parcels'").fetchall()
        assert first == ["1", "at", owners[0][0]]
        with ThreadPoolExecutor(4) as clients:
            assert sorted(count for count, *_ in clients.map(scan, range(4))) == ["2", "3", "4", "5"]
