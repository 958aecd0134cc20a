"""Feeds and archives. Each is a copy of the ledger, and is held to the same exact check as a query's snapshot.

A feed's reader applies each line to tables of its own. An archive is restored to moments that lay between two queries.
"""

import contextlib
import json
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import ledger
from client import Client
from cluster import Cluster
from record import Op

KEYS = {"payers": ["id"], "payees": ["id"], "entries": ["series", "number"]}
SCHEMA = [f"ALTER TABLE {table} SET (keep_changes = '1 hour')" for table in KEYS]
FEED = f"SELECT leasegrid_feed('{', '.join(KEYS)}', cursor => %s, snapshot => true, wait => '200 ms')"
COUNT = "SELECT count(*) FROM entries"
MOMENTS = 4  # restored in each run


class Mirror:
    def __init__(self) -> None:
        self.tables: dict[str, dict[tuple[Any, ...], Any]] = {table: {} for table in KEYS}
        self.cursor: str | None = None
        self.commit = self.resolved = 0

    def apply(self, op: Op, page: str) -> None:
        *lines, mark = map(json.loads, page.split("\n"))
        op.data.update(intact=True, ordered=True, current=mark.get("caught_up", False))
        for line in (line for line in lines if "op" in line):
            table, commit = line["source"]["table"], int(line["source"]["commit"])
            key = tuple(line["after"][column] for column in KEYS[table])
            op.data["intact"] &= (key in self.tables[table]) == (line["op"] == "u")
            op.data["ordered"] &= commit >= self.commit and commit > self.resolved
            self.tables[table][key], self.commit = line["after"].get("balance"), commit
        self.cursor = mark["cursor"]
        if "resolved" in mark:
            self.resolved, op.data["rows"] = int(mark["resolved"]), self.audit()

    def audit(self) -> list[list[Any]]:
        """The answer to ledger.PARTS."""
        numbers = defaultdict(list)
        for series, number in self.tables["entries"]:
            numbers[series].append(number)
        rows = [["series", series, len(own), sum(own)] for series, own in numbers.items()]
        for table in ("payers", "payees"):
            rows += [[table, str(account), balance, 0] for (account,), balance in self.tables[table].items()]
        return rows


def subscriber(client: Client, fickleness: float = 0) -> Iterator[None]:
    mirror = Mirror()
    while True:
        with client.op("page", following=bool(mirror.resolved)) as op:
            mirror.apply(op, client.value(FEED, mirror.cursor))
        if op.outcome == "72000" or client.random.random() < fickleness:
            mirror = Mirror()
        time.sleep(client.random.choices([0, 0.3, 8], [80, 19, 1])[0])
        yield


def newcomer(client: Client) -> Iterator[None]:
    """Often begins again with a snapshot."""
    return subscriber(client, fickleness=0.1)


def timekeeper(client: Client) -> Iterator[None]:
    while True:
        with client.op("moment") as op:
            before = client.value(COUNT)
            op.data["clock"] = client.value("SELECT leasegrid_clock(0)")
            op.data["entries"] = [before, client.value(COUNT)]
        time.sleep(0.5)
        yield


def archive(cluster: Cluster, verb: str) -> list[str]:
    return ["archive", verb, str(cluster.directory / "archive")]


@contextlib.contextmanager
def followed(cluster: Cluster) -> Iterator[None]:
    command = [str(cluster.program), *archive(cluster, "follow"), "--dir", str(cluster.directory)]
    with (
        (cluster.directory / "follow.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as child,
    ):
        try:
            yield
        finally:
            if child.poll() is not None:
                cluster.record.begin("restore").finish("refused", f"`follow` exited with {child.returncode}")
            child.kill()


def await_archive(cluster: Cluster, client: Client) -> Iterator[None]:
    """Until it has every commit so far."""
    yield from client.read_until_ok("now", "SELECT leasegrid_clock(0)")
    ((now,),) = client.record.ok("now")[-1]["rows"]
    while True:
        listing = cluster.run(*archive(cluster, "list"), check=False).stdout
        if any(int(clock) >= now for clock in re.findall(r"clock (\d+)", listing)):
            return
        time.sleep(0.3)
        yield


def revisit(cluster: Cluster, client: Client) -> Iterator[None]:
    """Restores the ledger of an earlier moment, beside today's. A slow moment probably met a fault."""
    moments = [op for op in client.record.ok("moment") if op.start > client.record.of("recovery")[0].start]
    (moment,) = client.random.choices(moments, [op.end - op.start for op in moments])
    suffix, op = f"_{len(client.record.ops)}", client.record.begin("restore", clock=moment["clock"])
    try:
        for table in KEYS:
            choice = ["--to-clock", str(moment["clock"]), "--table", table, "--as", table + suffix]
            cluster.run(*archive(cluster, "restore"), "--dir", str(cluster.directory), *choice)
    except RuntimeError as error:
        op.finish("refused", str(error))
        return
    op.finish("ok")
    query = re.sub(r"(FROM|JOIN) \w+", rf"\g<0>{suffix}", " UNION ALL ".join(ledger.PARTS))
    yield from client.read_until_ok("revisit", query, current=False, entries=moment["entries"])
