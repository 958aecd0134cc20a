"""Joins that fill the links. Their keys are wide and random, so they cannot be packed and cost little CPU a byte."""

from collections.abc import Iterator

from client import Client

ROWS, PIECE = 4_000, 500
SCHEMA = [
    "CREATE TABLE drums (id bigint PRIMARY KEY, fill bytea NOT NULL)",
    *(
        f"""INSERT INTO drums SELECT id, decode(string_agg(md5(id::text || '.' || n::text), ''), 'hex')
        FROM generate_series({low}, {low + PIECE - 1}) AS id, generate_series(1, 256) AS n GROUP BY id"""
        for low in range(0, ROWS, PIECE)
    ),
]
MADE_ROWS = 200_000
MADE = f"""(SELECT id, decode(md5(id::text) || md5((-id)::text) || md5(id::text || '.'), 'hex') AS fill
    FROM generate_series(0::bigint, {MADE_ROWS - 1}) AS id)"""


def roller(client: Client, source: str = "drums", rows: int = ROWS) -> Iterator[None]:
    """The nodes that hold most of the table set the pace, so only their links fill."""
    query = f"SELECT count(*), sum(a.id * b.id)::bigint FROM {source} a JOIN {source} b ON a.fill = b.fill"
    answer = [(rows, sum(key * key for key in range(rows)))]
    while True:
        with client.op("shuffle", size=rows, workers=client.random.choice([8, 64])) as op:
            client.sql(f"SET leasegrid.workers = {op['workers']}")
            op.data["rows"] = client.sql(query)
            op.data["intact"] = op["rows"] == answer
        yield


def spinner(client: Client) -> Iterator[None]:
    """Every worker makes its share of the rows, which loads all links alike."""
    return roller(client, MADE, MADE_ROWS)
