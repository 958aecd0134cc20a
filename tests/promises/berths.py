"""Reads through indexes. A pier's eight berths and their manifests get each new version together, which moves all
their index entries. So any way of reading a pier must find each berth once, and one version.

In `rota`, SERIALIZABLE transactions find the first free slot of a day through an index, and take it.
Nothing else keeps slots apart.
"""

import time
from collections.abc import Iterator

from client import Client

WIDTH, PIERS, FAR = 8, 5000, 10**6
BUSY = range(0, PIERS, 500)
DAY = 10_000  # slots
SCHEMA = [
    "CREATE TABLE berths (id bigint PRIMARY KEY, version bigint NOT NULL, dock bigint, tag bigint UNIQUE)",
    f"INSERT INTO berths SELECT id, 0, id / {WIDTH}, id FROM generate_series(0, {PIERS * WIDTH - 1}) AS id",
    "CREATE INDEX ON berths (dock)",
    "CREATE TABLE manifests (id bigint PRIMARY KEY, version bigint NOT NULL, berth bigint)",
    "INSERT INTO manifests SELECT id, 0, id FROM berths",
    "CREATE INDEX ON manifests (berth)",
    "CREATE TABLE rota (id text PRIMARY KEY, slot bigint NOT NULL)",
    "CREATE INDEX ON rota (slot)",
]
TURNED = f"id / {WIDTH} * {WIDTH} + mod(id + version + 1, {WIDTH})"
MOVES = [
    f"berths SET dock = mod(version + 1, 3) * {FAR} + id / {WIDTH}, tag = mod(version + 1, 2) * {FAR} + {TURNED}",
    f"manifests SET berth = {TURNED}",
]
DOCKS = f"b.dock IN ($1, $1 + {FAR}, $1 + {2 * FAR})"
TAGS = f"(b.tag BETWEEN $2 AND $2 + {WIDTH - 1} OR b.tag BETWEEN $2 + {FAR} AND $2 + {FAR + WIDTH - 1})"
KEYS = f"b.id BETWEEN $2 AND $2 + {WIDTH - 1}"
ITS_MANIFEST = "FROM manifests m WHERE m.berth = b.id"
SAME = "m.version = b.version"
WAYS = [  # each gives a berth and two versions
    f"SELECT id, version, version FROM berths b WHERE {DOCKS}",
    f"SELECT id, version, version FROM berths b WHERE {TAGS}",
    f"SELECT id, version, version FROM berths b WHERE {DOCKS} ORDER BY dock DESC LIMIT {WIDTH}",
    f"SELECT id, version, version FROM berths b WHERE dock = $1 OR dock = $1 + {FAR} OR {TAGS}",
    f"SELECT b.id, b.version, m.version FROM berths b JOIN manifests m ON m.berth = b.id WHERE {DOCKS}",
    f"SELECT b.id, b.version, m.version FROM berths b LEFT JOIN manifests m ON m.berth = b.id WHERE {KEYS}",
    f"SELECT id, version, (SELECT max(m.version) {ITS_MANIFEST}) FROM berths b WHERE {TAGS}",
    f"SELECT id, b.version, v FROM berths b, LATERAL (SELECT m.version AS v {ITS_MANIFEST} LIMIT 1) l WHERE {KEYS}",
    f"SELECT id, version, version FROM berths b WHERE {DOCKS} AND EXISTS (SELECT {ITS_MANIFEST} AND {SAME})",
]
FREE_SLOT = [
    "SELECT {low} + count(*) FROM rota WHERE {day}",
    "SELECT coalesce(max(slot) + 1, {low}) FROM rota WHERE {day}",
    "SELECT coalesce((SELECT slot + 1 FROM rota WHERE {day} ORDER BY slot DESC LIMIT 1), {low})",
]


def mover(client: Client) -> Iterator[None]:
    while True:
        with client.op("shift", pier=client.random.choice(BUSY)) as op:
            client.sql("BEGIN")
            for move in MOVES:
                low = op["pier"] * WIDTH
                update = f"UPDATE {move}, version = version + 1 WHERE id BETWEEN %s AND %s RETURNING version"
                (op.data["version"],) = {version for (version,) in client.sql(update, low, low + WIDTH - 1)}
            client.commit(op)
        yield


def watcher(client: Client) -> Iterator[None]:
    while True:
        level = client.random.choice([None, None, None, None, "REPEATABLE READ", "SERIALIZABLE"])
        ways = client.random.sample(range(len(WAYS)), 2 if level else 1)
        with client.op("watch", pier=client.random.choice(BUSY), level=level, ways=ways) as op:
            queries = [WAYS[way].replace("$1", str(op["pier"])).replace("$2", str(op["pier"] * WIDTH)) for way in ways]
            if level:
                client.sql(f"BEGIN ISOLATION LEVEL {level}")
            op.data["results"] = [client.sql(query) for query in queries]
            if level:
                client.sql("COMMIT")
        yield


def tag_of(berth: int, version: int) -> int:
    return version % 2 * FAR + berth // WIDTH * WIDTH + (berth + version) % WIDTH


def spotter(client: Client) -> Iterator[None]:
    """Reads a few values of the unique index again and again, so that its node remembers where they were."""
    while True:
        pier = client.random.choice(BUSY[:3])
        with client.op("spot", pier=pier, tag=tag_of(pier * WIDTH, client.random.randrange(2))) as op:
            op.data["rows"] = client.sql("SELECT id, version FROM berths WHERE tag = %s", op["tag"])
        yield


def volunteer(client: Client) -> Iterator[None]:
    while True:
        low = int(time.monotonic()) * DAY
        query = client.random.choice(FREE_SLOT).format(low=low, day=f"slot >= {low} AND slot < {low + DAY}")
        with client.op("enrol", id=client.new_id()) as op:
            client.sql("BEGIN ISOLATION LEVEL SERIALIZABLE")
            op.data["slot"] = client.value(query)
            time.sleep(client.random.choice([0, 0, 0.01]))
            client.sql("INSERT INTO rota VALUES (%s, %s)", op["id"], op["slot"])
            client.commit(op)
        yield


def read_all(client: Client) -> Iterator[None]:
    yield from client.read_until_ok("rota", "SELECT id, slot FROM rota")
    yield from client.read_until_ok("piers", f"SELECT id / {WIDTH}, max(version) FROM berths GROUP BY 1")
