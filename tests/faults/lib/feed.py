"""Follows three tables with `leasegrid feed` while they are written and nodes fail, and checks the copy."""

import asyncio
import contextlib
import json
import random
import signal
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import BIN, Cluster, cli
from lib import ask, cluster, connect, verdict
from pg import PgError

TABLES = ["accounts", "savings", "parcels"]
ACCOUNTS = 5000
Line = dict[str, Any]


class Copy:
    """Applies a feed's lines, and fails at one that breaks a promise. Rows are kept by their columns' ids."""

    def __init__(self) -> None:
        self.rows: dict[str, dict[int, dict[int, Any]]] = {table: {} for table in TABLES}
        self.columns: dict[str, list[Line]] = {}
        self.ops: Counter[str] = Counter()
        self.commit = self.resolved = self.total = 0

    def apply(self, line: Line) -> None:
        if "resolved" in line:
            assert int(line["resolved"]) >= max(self.commit, self.resolved), line
            assert self.total == 0, f"a transfer is torn at {line}"
            self.resolved = int(line["resolved"])
        elif "definition" in line:
            self.columns[line["source"]["table"]] = line["definition"]["columns"]
        elif "op" in line:
            commit = int(line["source"]["commit"])
            assert self.commit <= commit > self.resolved, f"out of order: {line}"
            self.commit = commit
            self.ops[line["op"]] += 1
            self.change(line["source"]["table"], line)

    def change(self, table: str, line: Line) -> None:
        rows, after = self.rows[table], line["after"]
        if line["op"] == "t":
            return rows.clear()
        old = rows.pop((after or line["before"])["id"], None)
        assert (old is None) == (line["op"] in "cr"), f"{line} follows {old}"
        if after:
            assert list(after) == [column["name"] for column in self.columns[table]], line
            rows[after["id"]] = {column["id"]: after[column["name"]] for column in self.columns[table]}
        if table != "parcels":
            self.total += after["balance"] - (old[1] if old else 0)
            assert not old or after["writes"] == old[2] + 1, f"{line} follows {old}"

    def table(self, table: str) -> list[Line]:
        columns = self.columns[table]
        rows = sorted(self.rows[table].items())
        return [{column["name"]: row.get(column["id"], column["missing"]) for column in columns} for _, row in rows]


def lines(path: Path) -> Iterator[Line]:
    with path.open() as file:
        yield from map(json.loads, file)


def follow(c: Cluster, path: Path, *flags: str) -> subprocess.Popen[bytes]:
    """Goes on from the last cursor in the file, through any node."""
    with path.open("a+b") as file:
        file.seek(0)
        end, start = 0, ["--snapshot"]
        for line in iter(file.readline, b""):
            if b'"cursor"' in line and line.endswith(b"\n"):
                end, start = file.tell(), ["--cursor", json.loads(line)["cursor"]]
        file.truncate(end)
        url = c.url(random.choice(c.running()))
        return subprocess.Popen([BIN, "feed", *TABLES, "--url", url, *start, *flags], stdout=file)


def transfer() -> str:
    change = "UPDATE {} SET balance = balance + {}, writes = writes + 1 WHERE id = {}"
    return "; ".join(change.format(*side, random.randint(2, ACCOUNTS)) for side in [("accounts", -1), ("savings", 1)])


def count() -> str:
    return "UPDATE accounts SET writes = writes + 1 WHERE id = 1"


def churn() -> str:
    key = -random.randint(1, 20)
    upsert = f"INSERT INTO parcels (id, n) VALUES ({key}, 0) ON CONFLICT (id) DO UPDATE SET n = parcels.n + 1"
    return random.choice([upsert, upsert, f"DELETE FROM parcels WHERE id = {key}"])


async def write(c: Cluster, statement: Callable[[], str], stop: asyncio.Event) -> None:
    while not stop.is_set():
        with contextlib.suppress(PgError), contextlib.closing(await connect(c, random.choice(c.members))) as conn:
            while not stop.is_set():
                await conn.q(statement())
                await asyncio.sleep(0.002)


async def run_steps(c: Cluster, steps: list[str]) -> None:
    for step in steps:
        # One whose outcome was unknown may have been kept, and then fails as a duplicate or for its names.
        while isinstance(said := await ask(c, random.choice(c.members), step, 200), str):
            print(f"{step[:50]}: {said}")
            if said.startswith(("ERROR 23505", "ERROR 42701", "ERROR 42703")):
                break


async def strike(c: Cluster, fault: str) -> None:
    node = random.choice(c.running())
    print(fault, node)
    if fault == "pause":
        c.signal(node, signal.SIGSTOP)
        await asyncio.sleep(2)
        c.signal(node, signal.SIGCONT)
    elif fault == "drain":
        for flags in [[], ["--cancel"]]:
            await asyncio.to_thread(cli, "drain", node, "--dir", c.dir(node), *flags, timeout=10)
    else:
        victims = {"kill": [node], "kill two": random.sample(c.members, 2), "kill all": c.members}[fault]
        c.kill(*victims)
        await asyncio.sleep(1)
        for victim in victims:
            c.start(victim)
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 200)), problems


async def check(faults: list[str], steps: list[str], least: dict[str, int]) -> int:
    """`steps` run on `parcels` meanwhile, and the feed must have at `least` so many events of each kind."""
    with cluster() as c, contextlib.ExitStack() as cleanup:
        option = "WITH (keep_changes = '1 hour')"
        assert await ask(c, 1, f"CREATE TABLE parcels (id int PRIMARY KEY, n int, pad text) {option}") == []
        for table in TABLES[:2]:
            columns = "id int PRIMARY KEY, balance int, writes int, pad text"
            rows = f"SELECT g, 0, 0, repeat(md5(g::text), 30) FROM generate_series(1, {ACCOUNTS}) g"
            assert await ask(c, 1, f"CREATE TABLE {table} ({columns}) {option}") == []
            assert await ask(c, 1, f"INSERT INTO {table} {rows}", 200) == []

        def start(path: Path, *flags: str) -> subprocess.Popen[bytes]:
            cleanup.callback((reader := follow(c, path, *flags)).kill)
            return reader

        live, late, stop = Path(c.root, "live"), Path(c.root, "late"), asyncio.Event()
        assert start(live, "--once").wait() == 0
        late.write_bytes(live.read_bytes())
        reader = start(live)
        writers = [asyncio.create_task(write(c, own, stop)) for own in [transfer, count] * 3 + [churn]]
        stepping = asyncio.create_task(run_steps(c, steps))
        for fault in faults:
            assert reader.poll() is None, "the feed has failed"
            if fault == "kill the reader":
                reader.kill()
                reader.wait()
                reader = start(live)
            else:
                await strike(c, fault)
        await stepping
        stop.set()
        await asyncio.gather(*writers)
        assert reader.poll() is None, "the feed has failed"
        reader.kill()
        reader.wait()

        tables = []
        for table in TABLES:
            found = await ask(c, 1, f"SELECT to_json(t) FROM {table} t ORDER BY id", 200)
            assert not isinstance(found, str), found
            tables.append([json.loads(str(row)) for [row] in found])
        # The second reader has stalled all this time.
        assert [reader.wait() for reader in [start(live, "--once"), start(late, "--once")]] == [0, 0]
        copies = [Copy(), Copy()]
        for copy, path in zip(copies, [live, late], strict=True):
            for line in lines(path):
                copy.apply(line)
        print(copies[0].ops, await ask(c, 1, "SELECT count(*) FROM leasegrid.tablets"), "tablets")
        assert copies[0].ops == copies[1].ops >= Counter(least) and not c.exits, (copies[1].ops, c.exits)
        alike = [[copy.table(table) for table in TABLES] == tables for copy in copies]
        return verdict("both copies equal the tables", alike, all(alike))
