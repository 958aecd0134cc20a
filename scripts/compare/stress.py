#!/usr/bin/env python3
"""Runs the main job's join, and other queries, with little memory, many at once, beside updates and with nodes down.

Usage: stress.py DIR RATE    DIR is a local cluster of 8 that `leasegrid bench main-job` has loaded

It restarts the cluster, offers it RATE updates a second for a while, and ends with two nodes killed.
Needs psycopg, duckdb, and `leasegrid` on the path. A wrong answer fails it.
"""

import contextlib
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from queries import Rows, main_job_join

SCAN = "SELECT count(*), sum(balance_cents), sum(weight_grams), bool_or(manifest < 'A') FROM bench_shipments"
SMALL = {
    "a total of 100 rows": "SELECT sum(scans) FROM bench_hubs",
    "500 rows grouped": "SELECT hub_id, count(*) FROM bench_shipments WHERE id BETWEEN 1001 AND 1500 GROUP BY 1",
    "two joins from one key": "SELECT c.name, e.parcel FROM bench_shipments s JOIN bench_customers c"
    " ON c.id = s.customer_id JOIN bench_events e ON e.shipment_id = s.id WHERE s.id = 4242",
    "every customer grouped": "SELECT region, count(*) FROM bench_customers GROUP BY 1",
    "the catalog": "SELECT relname FROM pg_class ORDER BY 1",
}
SKEW_ROWS = 10_000_000


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.urls = self.command("urls").split()

    def command(self, name: str, *flags: str) -> str:
        command = ["leasegrid", name, "--dir", self.directory, *flags]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def restart(self, memory_mib: int) -> None:
        self.command("down")
        self.command("up", "--detach", "--", "--query-memory-mib", str(memory_mib))
        self.run(SCAN)

    def pids(self) -> list[int]:
        return [int(path.read_text()) for path in sorted(Path(self.directory).glob("run/*.pid"))]

    def run(self, query: str, node: int = 0) -> Rows:
        with psycopg.connect(self.urls[node], autocommit=True) as connection:
            connection.execute("SET leasegrid.workers = 64")
            cursor = connection.execute(query)
            return cursor.fetchall() if cursor.description else []

    def query_seconds(self) -> float:
        """Processor time of the live nodes' query threads."""
        total = 0
        for thread in (thread for pid in self.pids() for thread in Path(f"/proc/{pid}/task").glob("*")):
            with contextlib.suppress(OSError):
                if (thread / "comm").read_text().strip() in ("prompt", "background", "reserve"):
                    total += int((thread / "schedstat").read_text().split()[0])
        return total / 1e9

    def measure(self, query: str) -> str:
        """The median time of three runs, and their mean processor time."""
        before = self.query_seconds()
        median = statistics.median(timed(lambda: self.run(query)) for _ in range(3))
        return f"{median:.3f} s ({(self.query_seconds() - before) / 3:.1f} cpu)"

    def watch(self, work: Callable[[], object]) -> str:
        """Its time, and the greatest anonymous resident memory of any node before and during it."""

        def most_mib() -> int:
            sizes = (re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()) for pid in self.pids())
            return max(int(size[0]) for size in sizes) >> 10

        before = peak = most_mib()
        with ThreadPoolExecutor() as pool:
            running = pool.submit(timed, work)
            while not running.done():
                peak = max(peak, most_mib())
                time.sleep(0.02)
        return f"{running.result():.2f} s, {before} to {peak} MiB"


def timed(work: Callable[[], object]) -> float:
    started = time.perf_counter()
    work()
    return time.perf_counter() - started


def small_queries(cluster: Cluster, when: str) -> None:
    with psycopg.connect(cluster.urls[0], autocommit=True) as connection:
        for name, query in SMALL.items():
            times = sorted(timed(lambda: connection.execute(query).fetchall()) for _ in range(100))  # noqa: B023
            workers = re.findall(r"on (\d+) workers and", str(connection.execute("EXPLAIN " + query).fetchall()))
            print(f"{when}, {name}: p50 {times[49] * 1e3:.1f}, p99 {times[98] * 1e3:.1f} ms, {workers[0]} workers")


def skew(cluster: Cluster) -> None:
    cluster.run("DROP TABLE IF EXISTS skewed; CREATE TABLE skewed (id int8 PRIMARY KEY, even int8, hot int8)")
    for first in range(1, SKEW_ROWS, 500_000):
        series = f"generate_series({first}, {first + 499_999}) i"
        cluster.run(f"INSERT INTO skewed SELECT i, i, CASE WHEN i % 10 < 3 THEN 7 ELSE i END FROM {series}")
    for key in ("even", "hot"):
        query = f"SELECT count(*), sum(weight_grams) FROM skewed JOIN bench_shipments s ON s.id = {key}"
        assert cluster.run(query)[0][0] == SKEW_ROWS
        print(f"{key} keys: {cluster.measure(query)}")


def memory(cluster: Cluster) -> None:
    join = main_job_join()
    answer = cluster.run(join)

    def check(node: int = 0) -> None:
        assert cluster.run(join, node) == answer

    for mib in (2048, 96):
        cluster.restart(mib)
        outcome, plan = cluster.watch(check), cluster.run("EXPLAIN ANALYZE " + join)
        print(f"{mib} MiB: {outcome}; {plan[-3][0]}; {plan[-2][0]}")
    cluster.restart(1024)
    with ThreadPoolExecutor(32) as pool:
        print("32 at once in 1024 MiB:", cluster.watch(lambda: list(pool.map(check, [*range(8)] * 4))))


def scans(cluster: Cluster, when: str) -> None:
    assert cluster.run(SCAN)[0][1] == 0, "the balances add up to nothing in every snapshot"
    print(f"{when}: scan {cluster.measure(SCAN)}, join {cluster.measure(main_job_join())}")


def main(directory: str, rate: str) -> None:
    cluster = Cluster(directory)
    cluster.run(main_job_join())
    scans(cluster, "quiet")
    small_queries(cluster, "quiet")
    hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in 2 * [*os.sched_getaffinity(0)]]
    try:
        small_queries(cluster, "machine full")
        print(f"machine full: join {timed(lambda: cluster.run(main_job_join())):.1f} s")
    finally:
        for hog in hogs:
            hog.kill()
    skew(cluster)
    memory(cluster)

    flags = ["--reuse", "--analysts", "0", "--seconds", "40", "--rate", rate, "--url", ",".join(cluster.urls)]
    with subprocess.Popen(["leasegrid", "bench", "main-job", *flags], stdout=subprocess.PIPE, text=True) as updates:
        time.sleep(25)
        scans(cluster, "beside updates")
        print(*re.findall("Offered.*", updates.communicate()[0]))
    scans(cluster, "after updates")
    for pid in cluster.pids()[-2:]:
        os.kill(pid, signal.SIGKILL)
    scans(cluster, "two nodes down")


if __name__ == "__main__":
    main(*sys.argv[1:])
