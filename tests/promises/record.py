"""What clients sent and got back, and the faults, on one monotonic clock."""

import dataclasses
import json
import math
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# 57P01 is PostgreSQL's word for a connection that a stopping server ends.
SAYS_NOTHING = {"40003", "57P01", "broken", "pending"}


@dataclasses.dataclass
class Op:
    """`start` is taken before sending and `end` after the answer, so the server acted between the two."""

    kind: str
    start: float
    end: float = math.inf
    outcome: str = "pending"  # "ok", a SQLSTATE, "broken", or "pending" if there never was an answer
    node: int = 0
    data: dict[str, Any] = dataclasses.field(default_factory=dict)
    message: str = ""
    commit_sent: float | None = None  # when the COMMIT, or the one statement that commits itself, was sent
    connected: float = 0  # when its connection was begun

    def __getitem__(self, name: str) -> Any:
        return self.data[name]

    @property
    def ok(self) -> bool:
        return self.outcome == "ok"

    @property
    def may_be_saved(self) -> bool:
        return self.commit_sent is not None and (self.ok or self.outcome in SAYS_NOTHING)

    def committing(self) -> None:
        self.commit_sent = time.monotonic()

    def finish(self, outcome: str, message: str = "") -> None:
        self.end, self.outcome, self.message = time.monotonic(), outcome, message

    def __str__(self) -> str:
        return (
            f"<{self.kind} on node {self.node}, {self.start:.3f}..{self.end:.3f}, "
            f"{self.outcome} {self.message!r}, {str(self.data)[:300]}>"
        )


class Record:
    def __init__(self, ops: list[Op] | None = None) -> None:
        self.ops = ops or []

    def begin(self, kind: str, node: int = 0, **data: Any) -> Op:
        op = Op(kind, time.monotonic(), node=node, data=data)
        self.ops.append(op)
        return op

    def of(self, *kinds: str) -> list[Op]:
        return [op for op in self.ops if op.kind in kinds]

    def ok(self, *kinds: str) -> list[Op]:
        return [op for op in self.of(*kinds) if op.ok]

    def final(self, table: str) -> list[Any]:
        """The table's rows, read after the clients had stopped."""
        return next(list(op["rows"]) for op in self.ok("final") if op["table"] == table)

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            file.writelines(json.dumps(vars(op)) + "\n" for op in list(self.ops))

    @classmethod
    def load(cls, path: Path) -> "Record":
        with path.open() as file:
            return cls([Op(**json.loads(line)) for line in file])


Violations = Iterator[tuple[str, str]]  # the name of the check, and the evidence


def check_saved(op: Op, times: int) -> Violations:
    """Compares what a writer was told with how many times its write is in the final state."""
    if op.ok and times == 0:
        yield "lost-write", str(op)
    if times and not op.may_be_saved:
        yield "refused-write-saved", str(op)
    if times > 1:
        yield "write-applied-twice", str(op)
