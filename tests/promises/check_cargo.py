"""Checks each read: every row once, every batch restamped whole, and as often as its writers were told."""

from collections import defaultdict

from cargo import BATCHES, ROWS
from record import Record, Violations

EXPECTED = [(batch, ROWS // BATCHES, sum(i * i for i in range(batch, ROWS, BATCHES))) for batch in range(BATCHES)]


def check(record: Record) -> Violations:
    restamps = defaultdict(list)
    for op in record.of("restamp"):
        restamps[op["batch"]].append(op)
    shown = [0] * BATCHES
    reads = sorted(record.ok("join", "scan", "peek"), key=lambda op: op.end)
    for read in reads:
        if read.kind == "peek":
            stamps = [(read["key"] % BATCHES, read["stamp"], read["stamp"])]
        elif sorted(tuple(row[:3]) for row in read["rows"]) == EXPECTED:
            stamps = [(batch, low, high) for batch, _, _, low, high in read["rows"]]
        else:
            yield "partial-or-duplicate-rows", str(read)
            continue
        for batch, low, high in stamps:
            acknowledged = sum(op.ok and op.end < read.start for op in restamps[batch])
            possible = sum(op.may_be_saved and op.start < read.end for op in restamps[batch])
            if low != high:
                yield "not-a-snapshot", f"{read} saw stamps {low} to {high} in batch {batch}"
            elif low < acknowledged:
                yield "stale-read", f"{read} saw {low} of {acknowledged} acknowledged restamps of batch {batch}"
            elif low > possible:
                yield "write-applied-twice", f"{read} saw {low} of at most {possible} restamps of batch {batch}"
            elif read is reads[-1] and low < shown[batch]:
                yield "read-of-unsaved", f"batch {batch} ends at stamp {low}, but {shown[batch]} was shown"
            shown[batch] = max(shown[batch], high)
