"""Rising keys. Bursts of inserts make the table split ahead of its highest key, and lulls let the pieces merge.

Among the inserted rows, a planter puts some on which the `chains` workload runs: mostly on the newest, where tablets
are cut and moved, and sometimes on old ones, which lie in segments and in tablets that merge.
"""

import itertools
import json
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator

import chains
import feeder
from client import Client
from cluster import NODES
from record import Op

BURST, LULL = 25, 12  # seconds
WINDOW = 8  # planted rows that are contended at once
SCHEMA = ["CREATE TABLE tide (id bigint PRIMARY KEY, marks text NOT NULL, series bigint NOT NULL)"]
FINAL = {"tide": "SELECT id, marks FROM tide WHERE series = 0"}
SUMMARY = "SELECT series, count(*), sum(id)::text FROM tide WHERE series > 0 GROUP BY series"
planted: list[int] = []


def flooder(client: Client, connections: int = 160, gateways: int = 8, muster: float = 0) -> Iterator[None]:
    for burst in itertools.count(1):
        op = client.record.begin("burst")
        nodes = client.random.sample(NODES, gateways)
        task = json.dumps({"urls": client.urls, "nodes": nodes, "muster": muster, "seconds": BURST, "burst": burst})
        command = [sys.executable, feeder.__file__, str(connections)]
        told = subprocess.run(command, input=task, stdout=subprocess.PIPE, text=True)
        client.record.ops.extend(Op(**fields) for fields in json.loads(told.stdout))
        op.finish("ok")
        for _ in range(LULL):
            yield
            time.sleep(1)


def mob(client: Client) -> Iterator[None]:
    """More statements at one node than its line holds."""
    return flooder(client, connections=3000, gateways=1, muster=15)


def horde(client: Client) -> Iterator[None]:
    """As many as can log in within 25 s. A node with cores of its own served the mob without refusing any."""
    return flooder(client, connections=6000, gateways=1, muster=25)


def planter(client: Client) -> Iterator[None]:
    while True:
        client.connect()
        with client.op("plant", key=feeder.key_at(time.monotonic())) as op:
            op.committing()
            client.sql("INSERT INTO tide VALUES (%s, '', 0)", op["key"])
        if op.ok:
            planted.append(op["key"])
        time.sleep(0.05)
        yield


def window(client: Client) -> list[int]:
    while len(planted) < WINDOW:
        time.sleep(0.1)
    if client.random.random() < 0.7:
        return planted[-WINDOW:]
    return sorted(client.random.sample(planted[:: max(1, len(planted) // 200)], WINDOW))


def holder(client: Client) -> Iterator[None]:
    return chains.holder(client, window)


def bystander(client: Client) -> Iterator[None]:
    return chains.bystander(client, window)


def sweeper(client: Client) -> Iterator[None]:
    """Reads from some key up: the newest rows in order, more of them sorted backwards, or a summary of all."""
    while True:
        seconds, order = client.random.choice([(0.5, "id"), (0.5, "id"), (3, "id DESC"), (30, "-id"), (0, "")])
        with client.op("sweep", low=feeder.key_at(time.monotonic() - seconds) if order else 0) as op:
            if order:
                rows = client.sql(f"SELECT id, series FROM tide WHERE id >= %s ORDER BY {order}", op["low"])
                keys = [key for key, _ in rows]
                op.data["ordered"] = keys == sorted(set(keys), reverse=order != "id")
                found = defaultdict(list)
                for key, series in rows:
                    found[series].append(key)
                op.data["rows"] = [[series, len(keys), sum(keys)] for series, keys in found.items() if series]
            else:
                op.data["rows"] = client.sql(SUMMARY)
        time.sleep(0.3)
        yield


def surveyor(client: Client) -> Iterator[None]:
    """Notes where the tablets begin, so that the report can say whether the run reached what it was meant to."""
    while True:
        with client.op("survey") as op:
            starts = client.sql("SELECT start_key FROM leasegrid.tablets WHERE table_name = 'tide'")
            op.data["starts"] = [start for (start,) in starts]
        time.sleep(1)
        yield
