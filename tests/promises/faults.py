"""The faults. Each does its harm, lets it last, and undoes it; none costs more than two disks."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from record import Op


def link(mbit: int) -> list[str]:
    return ["--rate", f"{mbit}mbit", "--rtt", "2ms"]


class Faults:
    def __init__(self, cluster: Cluster, scratch: Path, seed: int, mbit: int) -> None:
        self.mbit = mbit
        self.cluster, self.scratch, self.random = cluster, scratch, random.Random(seed)

    def plan(self, lab: bool, often: str | None, own: list[tuple[str, int]]) -> list[tuple[Callable[[Op], None], int]]:
        """Every fault once, with the number of nodes that it strikes, in the seed's order."""
        plan: list[tuple[Callable[[Op], None], int]]
        plan = [(self.kill, 2), (self.pause, 1), (self.wipe, 2), (self.roll_back, 2), (self.kill, 8), (self.storm, 8)]
        if own:
            plan = [(getattr(self, name), count) for name, count in own]
        elif lab:
            plan += [(self.isolate, 1), (self.isolate, 2), (self.isolate, 4), (self.mute, 2), (self.mute, 1)]
            plan += [(self.cut_some, 3), (self.degrade, 2)]
        else:
            plan += [(self.kill, 1), (self.pause, 2), (self.pause, 3), (self.blackout, 2), (self.restart, 1)]
        plan = self.random.sample(list(plan), len(plan))
        return [step for fault in plan for step in (fault, (getattr(self, often), 8))] if often else plan

    def victims(self, count: int) -> list[int]:
        return self.random.sample(self.cluster.members, count)

    def strike(self, fault: Callable[[Op], None], count: int) -> Op:
        op = self.cluster.record.begin("fault", name=fault.__name__, nodes=self.victims(count), ended=[])
        try:
            fault(op)
        except (
            RuntimeError,
            subprocess.TimeoutExpired,
        ) as error:  # a violation, but the rest of the record still deserves its checks
            op.finish("stuck", str(error))
        else:
            op.finish("ok")
        return op

    def linger(self, low: float, high: float) -> None:
        time.sleep(self.random.uniform(low, high))

    def end(self, op: Op, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        op["ended"].extend(nodes)
        self.cluster.end(nodes, number)

    def kill(self, op: Op) -> None:
        self.end(op, op["nodes"])
        self.linger(0, 4)
        self.cluster.start()

    def restart(self, op: Op) -> None:
        self.end(op, op["nodes"], signal.SIGTERM)
        self.cluster.start()

    def pause(self, op: Op) -> None:
        self.cluster.send(op["nodes"], signal.SIGSTOP)
        self.linger(4, 8)
        self.cluster.send(op["nodes"], signal.SIGCONT)

    def wipe(self, op: Op, only: list[int] | None = None) -> None:
        self.end(op, only or op["nodes"])
        for node in only or op["nodes"]:
            shutil.rmtree(self.cluster.node_directory(node))
        self.linger(0, 2)
        self.cluster.start()

    def copy_disks(self, nodes: list[int]) -> None:
        for node in nodes:
            self.cluster.send([node], signal.SIGSTOP)
            time.sleep(0.05)
            subprocess.run(["cp", "-a", self.cluster.node_directory(node), self.scratch / f"old-{node}"], check=True)
            self.cluster.send([node], signal.SIGCONT)

    def put_back(self, nodes: list[int]) -> None:
        for node in nodes:
            self.cluster.replace_disk(node, self.scratch / f"old-{node}")
        self.cluster.start()

    def roll_back(self, op: Op, killed: list[int] | None = None) -> None:
        self.copy_disks(op["nodes"])
        self.linger(2, 5)
        self.end(op, killed or op["nodes"])
        self.put_back(op["nodes"])

    def blackout(self, op: Op) -> None:
        """Every node dies, and two come back with old disks."""
        self.roll_back(op, killed=self.cluster.members)

    def storm(self, op: Op) -> None:
        """Two disks are wiped; before they are rebuilt, any nodes are killed and paused in quick succession."""
        self.wipe(op, op["nodes"][:2])
        for _ in range(6):
            paused, *killed = self.random.sample(self.cluster.members, self.random.choice([2, 2, 3]))
            self.cluster.send([paused], signal.SIGSTOP)
            self.linger(0, 1.2)
            self.end(op, killed)
            self.linger(0, 0.8)
            self.cluster.send([paused], signal.SIGCONT)
            self.cluster.start()

    def drain(self, op: Op) -> None:
        """One node's tablets and shards move away, and meanwhile another node is killed and started."""
        drained, killed, asked, *_ = op["nodes"]
        with ThreadPoolExecutor() as pool:
            draining = pool.submit(self.cluster.ask, asked, "drain", str(drained))
            self.linger(0.2, 1.5)
            self.end(op, [killed])
            self.linger(0, 2)
            self.cluster.start()
            draining.result()
        self.cluster.ask(asked, "drain", str(drained), "--cancel")

    def fill(self, op: Op) -> None:
        """The nodes' shared disk is left with a twentieth of its space, or with none."""
        disk, ballast = self.cluster.directory, self.cluster.directory / "ballast"
        assert disk.is_mount()
        op.data["left"] = self.random.choice([0, shutil.disk_usage(disk).total // 20])
        with ballast.open("wb") as file:
            while (excess := shutil.disk_usage(disk).free - op["left"]) > 0:
                with contextlib.suppress(OSError):  # the nodes took some of the space first
                    os.posix_fallocate(file.fileno(), ballast.stat().st_size, min(excess, 2**24))
        self.linger(8, 14)
        ballast.unlink()

    def partition(self, machines: list[int], *flags: str) -> None:
        self.cluster.command("partition", listed(machines), *flags)
        self.linger(4, 8)
        self.cluster.command("heal")

    def isolate(self, op: Op) -> None:
        self.partition(op["nodes"])

    def mute(self, op: Op) -> None:
        self.partition(op["nodes"], "--one-way")

    def cut_some(self, op: Op) -> None:
        self.partition(op["nodes"][:1], "--from", listed(op["nodes"][1:]))

    def degrade(self, op: Op) -> None:
        self.cluster.command("shape", "--machines", listed(op["nodes"]), *"--rate 10mbit --rtt 40ms --loss 3".split())
        self.linger(4, 8)
        self.cluster.command("shape", *link(self.mbit))


def listed(machines: list[int]) -> str:
    return ",".join(map(str, machines))
