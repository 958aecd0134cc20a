"""Checks SERIALIZABLE statements, timeouts, sequences, pools and rights."""

import math
from collections import Counter

from record import Record, Violations, check_saved
from rules import SCALES


def check(record: Record) -> Violations:
    for op in record.ok("weigh"):
        if op["count"] != SCALES or op["total"]:
            yield "not-a-snapshot", str(op)
    for value, times in Counter(value for op in record.ok("ticket") for value in op["values"]).items():
        if times > 1:
            yield "sequence-repeats", f"{value} was given out {times} times"
    for op in record.of("discard"):
        if op.data.get("attached") or op.outcome == "55L01":
            yield "lease-inherited", str(op)
    for op in record.ok("trespass"):
        yield "forbidden-act", str(op)
    yield from check_tolls(record)
    yield from check_rights(record)


def check_tolls(record: Record) -> Violations:
    for final in record.ok("tolls"):
        counts = dict(final["rows"])
        for op in record.of("toll"):
            count = counts.pop(op["id"], 0)
            yield from check_saved(op, min(count, 1))
            if count not in (0, op["size"]):
                yield "partial-or-duplicate-rows", f"{op} left {count} rows"
        if counts:
            yield "invented-data", f"nobody inserted the tolls {counts}"


def check_rights(record: Record) -> Violations:
    """Rights may be used from when they were asked for, until the next change that is acknowledged."""
    windows, until = [], math.inf
    for op in reversed(record.of("permit")):
        if op["allowed"] and op.may_be_saved:
            windows.append((op["generation"], op.start, until))
        if op.ok:
            until = op.end
    for op in record.ok("visit"):
        if not any(whose == op["generation"] and start < op.end and op.start < end for whose, start, end in windows):
            yield "old-rights", str(op)
