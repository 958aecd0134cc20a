#!/usr/bin/env python3
"""Runs the main job's join, and other queries, with little memory, many at once, beside updates and with nodes down.

Usage: stress.py DIR [CASE ...]    DIR is a local cluster of 8 that `leasegrid bench main-job` has loaded

The cases are quiet, cancel, skew, memory (which restarts the cluster), full_machine, updates (RATE a second, from
the environment) and nodes_down (which leaves two killed).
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
from queries import Rows, main_job_join, run_program

SCAN = "SELECT count(*), sum(balance_cents), sum(weight_grams), bool_or(manifest < 'A') FROM bench_shipments"
SMALL = {
    "a total of 100 rows": "SELECT sum(scans) FROM bench_hubs",
    "500 rows grouped": "SELECT hub_id, count(*) FROM bench_shipments WHERE id BETWEEN 1001 AND 1500 GROUP BY 1",
    "two joins from one key": "SELECT c.name, e.parcel FROM bench_shipments s JOIN bench_customers c"
    " ON c.id = s.customer_id JOIN bench_events e ON e.shipment_id = s.id WHERE s.id = 4242",
    "every customer grouped": "SELECT region, count(*) FROM bench_customers GROUP BY 1",
    "the catalog": "SELECT relname FROM pg_class ORDER BY 1",
}
ENDLESS = {
    "a keyless join": "SELECT count(*) FROM bench_shipments s, bench_customers c WHERE s.weight_grams + c.id < 0",
    "a sort": "SELECT id FROM bench_shipments ORDER BY manifest OFFSET 1000000000",
}
SKEW_ROWS = 10_000_000
RATE = os.environ.get("RATE", "15000")
MIDWAY = 0.2


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.urls = self.command("urls").split()

    def command(self, name: str, *flags: str) -> str:
        return run_program("leasegrid", name, "--dir", self.directory, *flags)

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


def cancel(cluster: Cluster) -> None:
    """Each is cancelled while it is busy. A node is idle once its query threads use under a tenth of a core."""
    for name, query in {"the join": main_job_join(), **ENDLESS}.items():
        with psycopg.connect(cluster.urls[0], autocommit=True) as connection, ThreadPoolExecutor() as pool:
            connection.execute("SET leasegrid.workers = 64")
            running = pool.submit(connection.execute, query)
            time.sleep(MIDWAY if name == "the join" else 1)
            cancelled = time.perf_counter()
            connection.cancel()
            assert isinstance(running.exception(), psycopg.errors.QueryCanceled), name
            answered, before = time.perf_counter() - cancelled, -1.0
            while (spent := cluster.query_seconds()) - before > 0.002:
                before = spent
                time.sleep(0.02)
            print(f"cancel {name}: error in {answered:.3f} s, idle in {time.perf_counter() - cancelled:.3f} s")


def full_machine(cluster: Cluster) -> None:
    hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in 2 * [*os.sched_getaffinity(0)]]
    try:
        small_queries(cluster, "full")
        times = (timed(lambda: cluster.run(main_job_join())) for _ in range(2))
        print("full: joins", *(f"{seconds:.1f} s" for seconds in times))
    finally:
        for hog in hogs:
            hog.kill()


def updates(cluster: Cluster) -> None:
    flags = ["--reuse", "--analysts", "0", "--seconds", "40", "--rate", RATE, "--url", ",".join(cluster.urls)]
    with subprocess.Popen(["leasegrid", "bench", "main-job", *flags], stdout=subprocess.PIPE, text=True) as load:
        time.sleep(25)
        scans(cluster, "beside updates")
        print(*re.findall("Offered.*", load.communicate()[0]))
    assert load.returncode == 0, "the main job's checks failed"
    scans(cluster, "after updates")


def nodes_down(cluster: Cluster) -> None:
    answer = cluster.run(main_job_join())
    with ThreadPoolExecutor() as pool:
        started, running = time.perf_counter(), pool.submit(cluster.run, main_job_join())
        time.sleep(MIDWAY)
        assert not running.done()
        for pid in cluster.pids()[-2:]:
            os.kill(pid, signal.SIGKILL)
        assert running.result() == answer
        print(f"two nodes killed midway: the same answer in {time.perf_counter() - started:.2f} s")
    scans(cluster, "two nodes down")
    assert cluster.run(main_job_join()) == answer


def quiet(cluster: Cluster) -> None:
    scans(cluster, "quiet")
    small_queries(cluster, "quiet")


def main(directory: str, *chosen: str) -> None:
    cases = {case.__name__: case for case in (quiet, cancel, skew, memory, full_machine, updates, nodes_down)}
    cluster = Cluster(directory)
    cluster.run(main_job_join())
    for name in chosen or cases:
        cases[name](cluster)
        sys.stdout.flush()


if __name__ == "__main__":
    main(*sys.argv[1:])
