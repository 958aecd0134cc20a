"""Faults that strike a whole zone. The next one comes as soon as `status` is healthy."""

import signal
from collections.abc import Callable

from faults import listed
from record import Op
from upheavals import Upheavals


class ZoneFaults(Upheavals):
    def plan(self, lab: bool, often: str | None, own: list[tuple[str, int]]) -> list[tuple[Callable[[Op], None], int]]:
        plan = [("kill", 3), ("pause", 3), ("wipe", 3), ("roll_back", 3), ("crowd_then_wipe", 5)]
        return super().plan(
            lab, often, plan + ([("isolate", 3), ("mute", 3), ("mute", 6), ("cut_between", 6)] if lab else [])
        )

    def victims(self, count: int) -> list[int]:
        """One zone after another. Nodes are dealt out over the zones in turn."""
        order = self.random.sample(range(self.cluster.zones), self.cluster.zones)
        nodes = super().victims(len(self.cluster.members))
        return sorted(nodes, key=lambda node: order[node % len(order)])[:count]

    def crowd_then_wipe(self, op: Op) -> None:
        """While two nodes of one zone are paused, another gets three shards. It must have given those up by health."""
        wiped, paused = op["nodes"][:3], op["nodes"][3:]
        self.cluster.send(paused, signal.SIGSTOP)
        self.linger(0.3, 3)
        self.cluster.send(paused, signal.SIGCONT)
        self.await_health()
        self.wipe(op, wiped)

    def cut_between(self, op: Op) -> None:
        self.partition(op["nodes"][:3], "--from", listed(op["nodes"][3:]))
