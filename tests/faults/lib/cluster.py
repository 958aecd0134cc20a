"""Starts nodes as child processes, on loopback or on the machines of a `leasegrid lab`."""

import glob
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterable
from typing import Any

BIN = os.environ.get("LEASEGRID", "leasegrid")
FAKETIME = next(glob.iglob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "")


def cli(*args: object, timeout: float = 60) -> tuple[int, str]:
    try:
        p = subprocess.run([BIN, *map(str, args)], capture_output=True, text=True, timeout=timeout)
        return p.returncode, p.stdout + p.stderr
    except subprocess.TimeoutExpired:
        return 124, "timed out"


class Cluster:
    """Node `i` listens on port+i (SQL), port+30+i (peers) and port+60+i (HTTP)."""

    def __init__(self, root: str, port: int, flags: Iterable[str] = (), nodes: int = 8, lab: str | None = None) -> None:
        self.root, self.port, self.flags, self.lab = root, port, list(flags), lab
        self.procs: dict[int, subprocess.Popen[bytes]] = {}
        self.skew: dict[int, int] = {}
        self.paused: set[int] = set()
        self.ending: set[int] = set()
        self.exits: list[tuple[int, int, str]] = []
        self.args: dict[int, list[str]] = {}
        self.members, self.founders = list(range(1, nodes + 1)), nodes
        self.last_id, self.step = nodes, max(30, nodes + 1)
        os.makedirs(root, exist_ok=True)
        if lab:
            self._adopt_lab()
        else:
            self.secrets = f"{root}/secrets"
            subprocess.run([BIN, "init", "--hosts", "127.0.0.1"], cwd=root, check=True, capture_output=True)
            os.rename(f"{root}/leasegrid-secrets", self.secrets)
        self.password = open(f"{self.secrets}/password").read().strip()
        for i in self.members:
            self.start(i)

    def _adopt_lab(self) -> None:
        """Restarts the lab's nodes as our children, so that we see how they exit."""
        listing = cli("lab", "--name", self.lab, "status")[1]
        for i in self.members:
            pid = int(re.findall(rf"node {i}, machine \d+, pid (\d+)", listing)[0])
            self.args[i] = open(f"/proc/{pid}/cmdline").read().split("\0")[1:-1]
            os.kill(pid, signal.SIGKILL)
        self.secrets = self._arg(1, "--secrets")
        time.sleep(1)

    def _arg(self, i: int, name: str) -> str:
        return self.args[i][self.args[i].index(name) + 1]

    def dir(self, i: int) -> str:
        return self._arg(i, "--dir") if self.lab else f"{self.root}/node-{i}"

    def addr(self, i: int) -> tuple[str, int]:
        host, port = self._arg(i, "--sql-addr").split(":") if self.lab else ("127.0.0.1", self.port + i)
        return host, int(port)

    def url(self, i: int) -> str:
        host, port = self.addr(i)
        return f"postgresql://leasegrid:{self.password}@{host}:{port}/leasegrid"

    def start(self, i: int) -> None:
        if i in self.procs:
            return
        cmd: list[object]
        if self.lab:
            cmd = [BIN, "lab", "--name", self.lab, "exec", "--machine", str(i), "--", BIN, *self.args[i]]
        else:
            known = [m for m in self.members if m != i][:5] if i > self.founders else range(1, self.founders + 1)
            cmd = [
                BIN,
                "node",
                "--id",
                i,
                "--machine",
                f"m{i}",
                "--dir",
                self.dir(i),
                "--secrets",
                self.secrets,
                "--local-nodes",
                max(8, self.founders),
                "--peers",
                ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in known),
                "--peer-addr",
                f"127.0.0.1:{self.port + self.step + i}",
                "--sql-addr",
                f"127.0.0.1:{self.port + i}",
                "--http-addr",
                f"127.0.0.1:{self.port + 2 * self.step + i}",
                *self.flags,
            ]
        env = dict(os.environ, RUST_BACKTRACE="1")
        if self.skew.get(i):
            env.update(
                LD_PRELOAD=FAKETIME,
                FAKETIME=f"{self.skew[i]:+d}",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                DONT_FAKE_MONOTONIC="1",
            )
        with open(f"{self.root}/node-{i}.log", "ab") as log:
            log.write(f"--- started at {time.strftime('%T')}\n".encode())
            log.flush()
            self.procs[i] = subprocess.Popen(
                list(map(str, cmd)), stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=env
            )

    def reap(self) -> None:
        """Notes the nodes that exited without being asked to."""
        for i, p in list(self.procs.items()):
            if p.poll() is not None:
                del self.procs[i]
                if i not in self.ending and i in self.members:
                    self.exits.append(
                        (i, p.returncode, open(f"{self.root}/node-{i}.log", errors="replace").read()[-400:])
                    )
                self.ending.discard(i)

    def kill(self, *ids: int) -> None:
        self.reap()
        procs = [self.procs.pop(i) for i in ids if i in self.procs]
        for p in procs:
            p.kill()
        for p in procs:
            p.wait()
        self.paused -= set(ids)
        self.ending -= set(ids)

    def signal(self, i: int, sig: signal.Signals) -> None:
        if i in self.procs:
            self.procs[i].send_signal(sig)
            {signal.SIGSTOP: self.paused.add, signal.SIGCONT: self.paused.discard, signal.SIGTERM: self.ending.add}[
                sig
            ](i)

    def running(self) -> list[int]:
        self.reap()
        return [i for i in self.members if i in self.procs and i not in self.paused and i not in self.ending]

    def status(self, via: int) -> Any:
        there = ["lab", "--name", self.lab, "exec", "--machine", via, "--", BIN] if self.lab else []
        _, out = cli(*there, "status", "--json", "--dir", self.dir(via), timeout=20)
        try:
            return json.loads(out)
        except ValueError:
            return {"healthy": False, "problems": [out.strip()[-300:]], "nodes": []}

    def wait_healthy(self, limit: float) -> list[str] | None:
        """None once every member is up and `status` is healthy, or else the last problems."""
        end, n = time.monotonic() + limit, 0
        s: Any = {"problems": ["no node runs"]}
        while time.monotonic() < end:
            up, n = self.running(), n + 1
            if up:
                s = self.status(up[n % len(up)])
                if s["healthy"] and set(up) <= {
                    x["id"] for x in s["nodes"] if x["state"] in ("up", "draining", "drained")
                }:
                    return None
            time.sleep(0.3)
        return list(s["problems"]) or [f"healthy, but nodes are {[(x['id'], x['state']) for x in s['nodes']]}"]

    def stop(self) -> None:
        self.kill(*list(self.procs))
