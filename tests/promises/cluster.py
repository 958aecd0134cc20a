"""Real node processes, run through the program's own commands: on loopback, in the lab, or on other machines."""

import json
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

import psycopg
from record import Record

NODES = list(range(1, 9))
NODE_FLAGS = ["--", "--split-kib", "512"]  # small tablets, so that they split and move during the run


def alive(pid: int) -> bool:
    """A process holds its files until its last thread has gone."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster:
    """A cluster from `leasegrid up`."""

    def __init__(self, program: Path, directory: Path, port: int, record: Record, flags: Sequence[str] = ()) -> None:
        self.program, self.directory, self.port, self.record = program, directory, port, record
        self.flags = [*NODE_FLAGS, *flags]
        self.pids: dict[int, int] = {}

    def run(self, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.program, *args], capture_output=True, text=True, timeout=180)
        if check and done.returncode:
            raise RuntimeError(f"leasegrid {' '.join(args)}: {done.stdout}{done.stderr}")
        return done

    def command(self, name: str, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run(name, "--dir", str(self.directory), *args, check=check)

    def ask(self, node: int, *args: str) -> None:
        """Runs a command on a node's machine, against that node."""
        self.run(*args, "--dir", str(self.node_directory(node)))

    def launch(self) -> dict[int, int]:
        self.command("up", "--detach", "--port", str(self.port), *self.flags)
        nodes = json.loads(self.command("status", "--json", check=False).stdout)["nodes"]
        return {node["id"]: node["pid"] for node in nodes if node["pid"]}

    def start(self) -> None:
        """Starts the nodes that are down."""
        self.note_exits()
        self.pids = self.launch()
        for node in set(NODES) - self.pids.keys():
            self.record.begin("exit", node).finish("ok", "it did not stay up")

    def note_exits(self) -> None:
        for node, pid in list(self.pids.items()):
            if not alive(pid):
                self.record.begin("exit", node, pid=self.pids.pop(node)).finish("ok")

    def urls(self) -> list[str]:
        return self.command("urls").stdout.split()

    def status(self) -> subprocess.CompletedProcess[str]:
        return self.command("status", check=False)

    def node_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def send(self, nodes: list[int], number: signal.Signals) -> None:
        for node in nodes:
            os.kill(self.pids[node], number)

    def end(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.note_exits()
        self.send(nodes, number)
        pids, deadline = [self.pids.pop(node) for node in nodes], time.monotonic() + 60
        while any(map(alive, pids)):
            if time.monotonic() > deadline:
                raise RuntimeError(f"nodes {nodes} still run a minute after {number.name}")
            time.sleep(0.02)


class Lab(Cluster):
    """The lab that LEASEGRID_LAB names, seen from inside `lab exec`."""

    def command(self, name: str, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run("lab", name, *args, check=check)

    def ask(self, node: int, *args: str) -> None:
        super().ask(node, "lab", "exec", "--machine", str(node), "--", str(self.program), *args)

    def launch(self) -> dict[int, int]:
        self.command("up", *self.flags)
        listing = self.command("status", check=False).stdout
        return {int(node): int(pid) for node, pid in re.findall(r"node (\d+), machine \d+, pid (\d+)", listing)}

    def status(self) -> subprocess.CompletedProcess[str]:
        return self.run("status", "--url", self.urls()[0], check=False)


class Remote(Cluster):
    """Nodes that something else starts and strikes. Only their SQL ports are used."""

    def __init__(self, program: Path, urls: list[str], record: Record) -> None:
        super().__init__(program, Path(), 0, record)
        self.given = urls

    def urls(self) -> list[str]:
        """A machine that loses power closes no connection, so clients must probe."""
        return [psycopg.conninfo.make_conninfo(url, keepalives_idle=3, keepalives_interval=2) for url in self.given]

    def status(self) -> subprocess.CompletedProcess[str]:
        return self.run("status", "--url", random.choice(self.given), check=False)

    def note_exits(self) -> None:
        for node, url in enumerate(self.given, 1):
            try:
                psycopg.connect(url, connect_timeout=10).close()
            except psycopg.OperationalError as error:
                self.record.begin("exit", node).finish("ok", str(error))
