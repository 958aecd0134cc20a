"""Cold rows. A table many times the size of the row caches is read by key, while one writer replaces blocks of it.

A block's version fixes which of its keys have rows and what each row holds, so any read can be checked whole.
"""

import hashlib
import itertools
import re
import time
import urllib.request
from collections.abc import Iterator

from client import Client
from record import Op

BLOCKS, WIDTH, SALTS = 500, 200, "abcdefgh"
NODE_FLAGS = ["--row-cache-mib", "1", "--segment-kib", "256"]


def insert(low: int, high: int, version: int) -> str:
    text = " || ".join(f"md5('{salt}{version}.' || id::text)" for salt in SALTS)
    keys = f"generate_series({low}, {high - 1}) AS id WHERE mod(id + {version}, 7) > 0"
    return f"INSERT INTO archive SELECT id, {version}, {text} FROM {keys}"


def present(key: int, version: int) -> bool:
    return (key + version) % 7 > 0


def body(key: int, version: int) -> str:
    return "".join(hashlib.md5(f"{salt}{version}.{key}".encode()).hexdigest() for salt in SALTS)


SCHEMA = [
    "CREATE TABLE archive (id bigint PRIMARY KEY, version bigint NOT NULL, body text NOT NULL)",
    *(insert(low, low + 50 * WIDTH, 0) for low in range(0, BLOCKS * WIDTH, 50 * WIDTH)),
]


def archivist(client: Client) -> Iterator[None]:
    for version in itertools.count(1):
        with client.op("refile", block=client.random.randrange(BLOCKS), version=version) as op:
            low = op["block"] * WIDTH
            client.sql("BEGIN")
            client.sql("DELETE FROM archive WHERE id >= %s AND id < %s", low, low + WIDTH)
            client.sql(insert(low, low + WIDTH, version))
            client.commit(op)
        yield


def fetch(client: Client, block: int, keys: list[int], where: str) -> Op:
    with client.op("fetch", block=block, keys=keys) as op:
        rows = client.sql(f"SELECT id, version, body FROM archive WHERE {where}")
        op.data["rows"] = sorted(row[:2] for row in rows)
        op.data["intact"] = all(text == body(key, version) for key, version, text in rows)
    return op


def fetch_range(client: Client, low: int, count: int) -> Op:
    return fetch(client, low // WIDTH, list(range(low, low + count)), f"id >= {low} AND id < {low + count}")


def visitor(client: Client) -> Iterator[None]:
    """Reads one key, a list of keys or a short range."""
    random = client.random
    while True:
        block, shape = random.randrange(BLOCKS), random.choice(["key", "key", "list", "range"])
        keys = sorted(random.sample(range(block * WIDTH, (block + 1) * WIDTH - 10), 6))
        if shape == "range":
            fetch_range(client, random.choice(keys), 10)
        elif shape == "list":
            fetch(client, block, keys, f"id IN {tuple(keys)}")
        else:
            key = random.choice(keys)
            fetch(client, block, [key], f"id = {key}")
        yield


def meter(client: Client) -> Iterator[None]:
    """Notes the owners, and a node's count of cold lookups, so that the report can say what the run reached."""
    while True:
        with client.op("meter") as op:
            op.data["owners"] = client.sql(
                "SELECT start_key, sql_addr FROM leasegrid.tablets WHERE table_name = 'archive'"
            )
            address = client.value("SELECT http_addr FROM leasegrid.nodes WHERE id = %s", client.node)
            try:
                with urllib.request.urlopen(f"http://{address}/metrics", timeout=2) as page:
                    counts = re.findall(
                        r"^leasegrid_(cold_lookups|reads_rebuilt)_total (\d+)", page.read().decode(), re.M
                    )
                op.data["counts"] = {name: int(count) for name, count in counts}
            except OSError:  # the node has just been struck
                op.data["counts"] = {}
        client.close()
        time.sleep(0.5)
        yield


def read_all(client: Client) -> Iterator[None]:
    for block in range(BLOCKS):
        while not fetch_range(client, block * WIDTH, WIDTH).ok:
            yield
