"""Faults of operation, on loopback: removals, long outages, another cluster's disks, and wrong dates."""

import glob
import hashlib
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from faults import Faults
from record import Op

TIMER = 15  # seconds for which a node may be down, where a mix shortens that
PATIENCE = 90
EARLIER = 200_000  # rows in the earlier cluster
DATES = ["+2y", "+80y", "-10y", "+30", "-1d"]


def within(seconds: float, done: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + seconds
    while not done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def contents(directory: Path) -> dict[str, str]:
    """A node's data. It may rewrite the note of its addresses."""
    files = (path for path in directory.glob("*/**/*") if path.is_file())
    return {str(path.relative_to(directory)): hashlib.md5(path.read_bytes()).hexdigest() for path in files}


class Upheavals(Faults):
    def await_states(self, nodes: list[int], *wanted: str) -> None:
        if not within(PATIENCE, lambda: all(self.cluster.states().get(node) in wanted for node in nodes)):
            raise RuntimeError(f"nodes {nodes} are not all {wanted}: {self.cluster.states()}")

    def await_health(self) -> None:
        if not within(PATIENCE, lambda: self.cluster.status().returncode == 0):
            raise RuntimeError(self.cluster.status().stdout)

    def refill(self) -> None:
        """Starts what is down, waits until each node is in or out, and replaces those that are out."""
        self.cluster.start()
        self.await_states(self.cluster.members, "up", "removed")
        self.cluster.replace_removed()

    def remove(self, node: int) -> bool:
        return self.cluster.command("remove", str(node), check=False).returncode == 0

    def remove_live(self, op: Op) -> None:
        """Three are removed at once, and their disks thrown away. Redundancy stays full, so two more are wiped."""
        op.data["removable"], wiped = op["nodes"][:3], op["nodes"][3:]
        op["ended"].extend(op["removable"])
        with ThreadPoolExecutor() as pool:
            op.data["removed"] = list(pool.map(self.remove, op["removable"]))
        if not all(op["removed"]):
            raise RuntimeError("a removal was refused, though every node answers")
        self.cluster.replace_removed(start=False)
        self.wipe(op, wiped)
        self.refill()

    def remove_dead(self, op: Op) -> None:
        """Dead nodes are removed at once, or refused. A removed one's disk is thrown away, and the others return."""
        op.data["removable"] = op["nodes"]
        self.end(op, op["nodes"])
        self.linger(0, 2)
        with ThreadPoolExecutor() as pool:
            removals = [pool.submit(self.remove, node) for node in op["nodes"]]
            self.linger(1, 8)
            self.cluster.replace_removed(start=False)
            self.cluster.start()
            op.data["removed"] = [removal.result() for removal in removals]
        self.refill()

    def expire(self, op: Op) -> None:
        """The timer removes dead nodes, which then start again."""
        op.data["removable"] = op["nodes"]
        self.end(op, op["nodes"])
        self.await_states(op["nodes"], "removed")
        self.refill()

    def return_late(self, op: Op) -> None:
        """Paused nodes wake just as the timer removes them."""
        op.data["removable"] = op["nodes"]
        op["ended"].extend(op["nodes"])
        self.cluster.send(op["nodes"], signal.SIGSTOP)
        self.linger(TIMER, TIMER + 4)
        self.cluster.send(op["nodes"], signal.SIGCONT)
        time.sleep(3)
        self.refill()

    def outage(self, op: Op) -> None:
        """Too many are away for the timer to run, and for longer than repairs wait. They return one by one."""
        killed, *paused = op["nodes"]
        self.end(op, [killed])
        self.cluster.send(paused, signal.SIGSTOP)
        self.linger(25, 30)
        for node in paused:
            self.cluster.send([node], signal.SIGCONT)
            time.sleep(1)
        self.refill()

    def shelve_disks(self) -> None:
        """Runs an earlier cluster, with more elections than the next will have had, and keeps its disks."""
        cluster = self.cluster
        cluster.start()
        with psycopg.connect(cluster.urls()[0], autocommit=True) as connection:
            connection.execute(f"CREATE TABLE earlier AS SELECT id FROM generate_series(2, {EARLIER}) AS id")
        for _ in range(6):
            cluster.end(cluster.members)
            cluster.start()
        with psycopg.connect(cluster.urls()[0], autocommit=True) as connection:
            connection.execute("INSERT INTO earlier VALUES (1)")  # this row is only in the journals
        cluster.end(cluster.members)
        for node in cluster.members:
            shutil.move(cluster.node_directory(node), self.scratch / f"foreign-{node}")

    def revive_earlier(self, op: Op) -> None:
        """Starts the earlier cluster again, on the disks that were refused meanwhile."""
        cluster = self.cluster
        self.end(op, list(cluster.pids))
        for node in cluster.members:
            shutil.move(cluster.node_directory(node), self.scratch / f"later-{node}")
            shutil.move(self.scratch / f"foreign-{node}", cluster.node_directory(node))
        cluster.start()

    def foreign(self, op: Op, cold: bool = False) -> None:
        """Nodes start on the earlier cluster's disks, and later on empty ones."""
        cluster, strangers = self.cluster, op["nodes"]
        struck = cluster.members if cold else strangers
        commands = {node: Path(f"/proc/{cluster.pids[node]}/cmdline").read_text().split("\0")[:-1] for node in struck}
        self.end(op, struck)
        for node in strangers:
            shutil.rmtree(cluster.node_directory(node))
            shutil.move(self.scratch / f"foreign-{node}", cluster.node_directory(node))
        before = {node: contents(cluster.node_directory(node)) for node in strangers}
        with (cluster.directory / "foreign.log").open("a") as log:  # `up` would hide the exit codes
            running = {node: subprocess.Popen(command, stderr=log) for node, command in commands.items()}
        try:
            within(30, lambda: all(running[node].poll() is not None for node in strangers))
            self.linger(2, 4)
            op.data["exit_codes"] = [running[node].poll() for node in strangers]
        finally:
            for node, process in running.items():
                if node not in strangers and process.poll() is not None:
                    cluster.record.begin("exit", node).finish("ok", f"with {process.returncode}")
                process.kill()
                process.wait()
        for node in strangers:
            changed = before[node].items() - contents(cluster.node_directory(node)).items()
            op.data.setdefault("altered", []).extend(name for name, _ in changed)
            shutil.move(cluster.node_directory(node), self.scratch / f"foreign-{node}")
        cluster.start()

    def foreign_cold(self, op: Op) -> None:
        self.foreign(op, cold=True)

    def misdate(self, op: Op) -> None:
        """Nodes start on a wrong date, which leaps to another and is then corrected as they run."""
        (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        file = self.scratch / f"date-{op.start}"
        faked = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_CACHE_DURATION": "1"}
        op.data.update(dates=self.random.sample(DATES, 2), unnamed=[])
        self.end(op, op["nodes"])
        file.write_text(op["dates"][0])
        self.cluster.start(os.environ | faked | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"})
        for date in [*op["dates"], "+0"]:
            file.with_name("date").write_text(date)
            file.with_name("date").replace(file)
            self.linger(2, 4)
            if date != "+0" and len(op["nodes"]) <= 2 and not within(10, lambda: self.are_named(op["nodes"])):
                op["unnamed"].append(date)

    def are_named(self, nodes: list[int]) -> bool:
        notes = [line for line in self.cluster.status().stdout.splitlines() if "clock" in line]
        return set(nodes) <= {int(node) for note in notes for node in re.findall(r"\d+", note.partition("clock")[0])}
