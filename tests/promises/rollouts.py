"""Planned changes of a serving cluster, on loopback: to the next release and back, and to new secrets."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import Op
from upheavals import PATIENCE, Upheavals, within

KEYS = ["cluster.pem", "server.crt", "server.key"]  # the clients keep their password


class Rollouts(Upheavals):
    finalized = False

    def releases(self) -> tuple[Path, Path]:
        """The build with the feature `rehearsal` plays the next release."""
        older = str(self.cluster.program).removesuffix("-rehearsal")
        return Path(older), Path(f"{older}-rehearsal")

    def roll(self, op: Op, nodes: list[int], program: Path) -> None:
        self.cluster.program = program
        for node in nodes:
            if Path(f"/proc/{self.cluster.pids[node]}/exe").readlink() != program:
                step = self.cluster.record.begin("handover", node)
                self.end(op, [node], signal.SIGTERM)
                self.cluster.start()
                self.await_health()
                step.finish("ok")

    def try_to_finalize(self) -> bool:
        return self.cluster.command("finalize", check=False).returncode == 0

    def mingle(self, op: Op) -> None:
        """Half the nodes go to each release, forward or back. Those that the next fault ends come back on either."""
        older, newer = self.releases()
        if self.finalized:
            return
        self.roll(op, op["nodes"][:4], older)
        self.roll(op, op["nodes"][4:], newer)
        op.data["finalized_early"] = self.try_to_finalize()
        self.cluster.program = self.random.choice([older, newer])

    def finalize(self, op: Op) -> None:
        """The upgrade is finished while a node dies. Two others then come back on their disks from before that."""
        *rolled_back, killed = op["nodes"][:3]
        self.roll(op, op["nodes"], self.releases()[1])
        self.copy_disks(rolled_back)
        with ThreadPoolExecutor() as pool:
            pool.submit(self.try_to_finalize)
            self.linger(0, 0.1)
            self.end(op, [killed])
        self.cluster.start()
        if not within(PATIENCE, self.try_to_finalize):
            raise RuntimeError("finalize is refused, though every node runs the next release")
        self.finalized = True
        self.await_health()
        self.linger(1, 3)
        self.end(op, rolled_back)
        self.put_back(rolled_back)

    def reload(self) -> None:
        for node in self.victims(len(self.cluster.members)):
            self.cluster.send([node], signal.SIGHUP)
            self.linger(0, 0.3)
        if not within(PATIENCE, lambda: all(map(self.uses_its_secrets, self.cluster.members))):
            raise RuntimeError("a node has not taken up its new secrets")

    def uses_its_secrets(self, node: int) -> bool:
        directory = str(self.cluster.node_directory(node))
        return self.cluster.run("check-secrets", "--dir", directory, check=False).returncode == 0

    def rekey(self, op: Op) -> None:
        """The manual's three steps replace every key. The fault's nodes are killed before each is reloaded."""
        secrets, new = self.cluster.directory / "secrets", self.scratch / "new"
        self.cluster.run("init", "--dir", str(new))

        def take_effect() -> None:
            if op["nodes"]:
                self.kill(op)
            self.reload()
            self.await_health()

        shutil.copy(secrets / "cluster.pem", secrets / "trusted-old.pem")
        shutil.copy(new / "cluster.pem", secrets / "trusted-new.pem")
        take_effect()
        for name in KEYS:
            (new / name).replace(secrets / name)
        take_effect()
        for path in secrets.glob("trusted-*.pem"):
            path.unlink()
        take_effect()
        shutil.rmtree(new)
