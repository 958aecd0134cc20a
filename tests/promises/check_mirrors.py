"""Checks where feeds and archives end. What they hold is checked with the ledger's other snapshots."""

from record import Record, Violations


def check(record: Record) -> Violations:
    for op in record.of("page"):
        if op.outcome == "72000" and op["following"]:
            yield "feed-broken", str(op)
    for op in record.ok("revisit"):
        (low, high), restored = op["entries"], sum(count for part, _, count, _ in op["rows"] if part == "series")
        if not low <= restored <= high:
            yield "wrong-moment", f"{op} has {restored} entries"
