"""Checks what became of the large inserts. One that was cancelled, like one that was refused, saved nothing."""

from collections import Counter

from record import Record, Violations, check_saved


def check(record: Record) -> Violations:
    for inventory in record.ok("inventory"):
        times = Counter(tuple(row) for row in inventory["rows"])
        for op in record.of("post"):
            yield from check_saved(op, times.pop((op["id"], op["digest"]), 0))
        if times:
            yield "invented-data", f"nobody posted {list(times)[:5]}"
