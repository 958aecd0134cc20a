"""Checks each join: every row once, every batch restamped whole, and as often as its writers were told."""

from collections import defaultdict

from cargo import BATCHES, ROWS
from record import Record, Violations

EXPECTED = [(batch, ROWS // BATCHES, sum(i * i for i in range(batch, ROWS, BATCHES))) for batch in range(BATCHES)]


def check(record: Record) -> Violations:
    restamps = defaultdict(list)
    for op in record.of("restamp"):
        restamps[op["batch"]].append(op)
    shown = [0] * BATCHES
    joins = sorted(record.ok("join"), key=lambda op: op.end)
    for join in joins:
        if sorted(tuple(row[:3]) for row in join["rows"]) != EXPECTED:
            yield "partial-or-duplicate-rows", str(join)
            continue
        for batch, _, _, low, high in join["rows"]:
            acknowledged = sum(op.ok and op.end < join.start for op in restamps[batch])
            possible = sum(op.may_be_saved and op.start < join.end for op in restamps[batch])
            if low != high:
                yield "not-a-snapshot", f"{join} saw stamps {low} to {high} in batch {batch}"
            elif low < acknowledged:
                yield "stale-read", f"{join} saw {low} of {acknowledged} acknowledged restamps of batch {batch}"
            elif low > possible:
                yield "write-applied-twice", f"{join} saw {low} of at most {possible} restamps of batch {batch}"
            elif join is joins[-1] and low < shown[batch]:
                yield "read-of-unsaved", f"batch {batch} ends at stamp {low}, but {shown[batch]} was shown"
            shown[batch] = max(shown[batch], high)
