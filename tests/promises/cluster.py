"""Real node processes, run through the program's own commands: on loopback, in the lab, or on other machines."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import psycopg
from record import Record

NODES = list(range(1, 9))  # unless a mix has more
NODE_FLAGS = {"--split-kib": "512"}  # small tablets, so that they split and move during the run


def alive(pid: int) -> bool:
    """A process holds its files until its last thread has gone."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def await_exit(pids: list[int]) -> None:
    deadline = time.monotonic() + 60
    while any(map(alive, pids)):
        if time.monotonic() > deadline:
            raise RuntimeError(f"processes {pids} still run a minute after their signal")
        time.sleep(0.02)


class Cluster:
    """A cluster from `leasegrid up`."""

    def __init__(
        self,
        program: Path,
        directory: Path,
        port: int,
        record: Record,
        flags: Sequence[str] = (),
        size: int = 8,
        zones: int = 0,
    ) -> None:
        self.program, self.directory, self.port, self.record = program, directory, port, record
        latest = NODE_FLAGS | dict(zip(flags[::2], flags[1::2], strict=True))  # a node takes each flag once
        self.zones, self.flags = zones, [*([f"--zones={zones}"] if zones else []), "--", *map("=".join, latest.items())]
        self.pids: dict[int, int] = {}
        self.members = list(range(1, size + 1))  # without the removed
        self.client_urls: list[str] = []  # by node; clients share this list, and so find new nodes

    def run(
        self, *args: str, check: bool = True, env: Mapping[str, str] | None = None
    ) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.program, *args], capture_output=True, text=True, timeout=180, env=env)
        if check and done.returncode:
            raise RuntimeError(f"leasegrid {' '.join(args)}: {done.stdout}{done.stderr}")
        return done

    def command(self, name: str, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run(name, "--dir", str(self.directory), *args, check=check)

    def ask(self, node: int, *args: str) -> None:
        """Runs a command on a node's machine, against that node."""
        self.run(*args, "--dir", str(self.node_directory(node)))

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.command("status", "--json", check=False).stdout)["nodes"])

    def states(self) -> dict[int, str]:
        return {node["id"]: node["state"] for node in self.nodes()}

    def launch(self, env: Mapping[str, str] | None) -> dict[int, int]:
        place = ["--dir", str(self.directory), "--port", str(self.port), "--nodes", str(max(self.members))]
        self.run("up", "--detach", *place, *self.flags, env=env)
        return {node["id"]: node["pid"] for node in self.nodes() if node["pid"]}

    def start(self, env: Mapping[str, str] | None = None) -> None:
        """Starts the nodes that are down."""
        self.note_exits()
        self.pids = self.launch(env)
        for node in set(self.members) - self.pids.keys():
            self.record.begin("exit", node).finish("ok", "it did not stay up")

    def shut_down(self) -> None:
        self.command("down")

    def note_exits(self) -> None:
        for node, pid in list(self.pids.items()):
            if not alive(pid):
                self.record.begin("exit", node, pid=self.pids.pop(node)).finish("ok")

    def replace_removed(self, start: bool = True) -> None:
        """Throws away each removed node and its disk, and adds a new node instead."""
        for node, state in self.states().items():
            if state == "removed" and node in self.members:
                self.record.begin("retired", node).finish("ok")
                if pid := self.pids.pop(node, None):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                    await_exit([pid])
                shutil.rmtree(self.node_directory(node))
                new = max(self.members) + 1
                self.members = [*(member for member in self.members if member != node), new]
                self.client_urls.append(psycopg.conninfo.make_conninfo(self.client_urls[0], port=self.port + new - 1))
        if start:
            self.start()

    def reach(self) -> list[str]:
        self.client_urls[:] = self.urls()
        return self.client_urls

    def urls(self) -> list[str]:
        return self.command("urls").stdout.split()

    def status(self) -> subprocess.CompletedProcess[str]:
        return self.command("status", check=False)

    def node_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def replace_disk(self, node: int, source: Path) -> None:
        shutil.rmtree(self.node_directory(node))
        shutil.move(source, self.node_directory(node))

    def send(self, nodes: list[int], number: signal.Signals) -> None:
        for node in nodes:
            os.kill(self.pids[node], number)

    def end(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.note_exits()
        self.send(nodes, number)
        await_exit([self.pids.pop(node) for node in nodes])


class Lab(Cluster):
    """The lab that LEASEGRID_LAB names, seen from inside `lab exec`."""

    def command(self, name: str, *args: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run("lab", name, *args, check=check)

    def ask(self, node: int, *args: str) -> None:
        super().ask(node, "lab", "exec", "--machine", str(node), "--", str(self.program), *args)

    def launch(self, env: Mapping[str, str] | None) -> dict[int, int]:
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
