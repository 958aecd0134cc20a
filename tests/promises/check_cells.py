"""Replays each client's statements on a model of its cells, which must explain every count and every read."""

from collections import defaultdict
from typing import Any

from cells import FIXED
from record import Op, Record, Violations

Cells = dict[int, int]  # by key: the client's column of a fixed row, or the code of one of its own


def apply(cells: Cells, step: dict[str, Any]) -> Cells | None:
    """None if the step's answer cannot have come from these cells."""
    do = step["do"]
    if do == "look":
        return cells if sorted(map(tuple, step["rows"])) == sorted(cells.items()) else None
    if do == "insert":
        old, new = {}, dict(step["rows"])
    else:
        within = (key for key in cells if step["low"] <= key < step["high"])
        old = {key: cells[key] for key in within if (key in FIXED) == (do == "bump")}
        moves = {"bump": (0, 1), "recode": (0, 1), "move": (10, 0), "delete": None}[do]
        new = {key + moves[0]: value + moves[1] for key, value in old.items()} if moves else {}
    kept = {key: value for key, value in cells.items() if key not in old}
    if "count" in step and (step["count"] != len(old or new) or kept.keys() & new.keys()):
        return None
    return cells if step.get("undone") else kept | new


def outcomes(before: Cells, op: Op) -> list[Cells]:
    """What the cells may be afterwards. The answers of a transaction that failed count too."""
    cells = before
    for step in op["steps"]:
        if (after := apply(cells, step)) is None:
            return []
        cells = after
    return [cells] * op.may_be_saved + [before] * (not (op.ok and op.may_be_saved))


def check(record: Record) -> Violations:
    seats = defaultdict(list)
    for op in record.of("cells"):
        seats[op["seat"]].append(op)
    for ops in seats.values():
        possible = [dict.fromkeys(FIXED, 0)]
        for op in ops:
            found = [after for before in possible for after in outcomes(before, op)]
            possible = [cells for index, cells in enumerate(found) if cells not in found[:index]]
            if not possible:
                yield "wrong-answer", f"{op} does not follow from this client's earlier statements"
                break
