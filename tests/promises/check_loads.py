"""Checks the loaded table as a register with one writer: each look shows one whole state, and none goes back."""

from loads import ABSENT
from record import Op, Record, Violations


def check(record: Record) -> Violations:
    start = Op("load", 0, 0, "ok", data={"state": ABSENT, "size": 0}, commit_sent=0)
    for op in record.ok("load"):
        if op.data.get("duplicate"):
            yield "unique-index", f"{op} repeats a key"
    yield from check_register([start, *record.of("load")], record.ok("look"))


def check_register(writes: list[Op], looks: list[Op]) -> Violations:
    known = [(op.end, index) for index, op in enumerate(writes) if op.ok and op.may_be_saved]
    for look in sorted(looks, key=lambda op: op.end):
        same = [index for index, op in enumerate(writes) if op["state"] == look["state"] and op.start < look.end]
        saved = [index for index in same if writes[index].may_be_saved]
        oldest = max((index for since, index in known if since < look.start), default=0)
        current = [index for index in saved if index >= oldest]
        if not same:
            yield "invented-data", str(look)
        elif not saved:
            yield "refused-write-saved", f"{look} saw {writes[same[-1]]}"
        elif not current:
            yield "stale-read", f"{look} missed {writes[oldest]}, which had been acknowledged or shown"
        else:
            known.append((look.end, current[0]))
            size = writes[current[0]]["size"]
            if look.data.get("rows") and [*map(list, look["rows"])] != [[look["state"], size, size * (size + 1) // 2]]:
                yield "partial-or-duplicate-rows", f"{look} saw part of {writes[current[0]]}, or more"
