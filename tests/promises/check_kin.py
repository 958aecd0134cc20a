"""Checks that foreign keys and advisory locks held."""

from collections import Counter

from record import Record, Violations


def check(record: Record) -> Violations:
    for op in record.ok("lineage"):
        if op["rows"]:
            yield "orphan", str(op)
    for n, times in Counter(op["n"] for op in record.ok("tally")).items():
        if times > 1:
            yield "advisory-lock-doubled", f"{times} holders wrote {n}"
