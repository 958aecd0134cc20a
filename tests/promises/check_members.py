"""Checks what the cluster did about removals, foreign disks, wrong dates and rollouts. Other checks cover the data."""

from record import Record, Violations
from upheavals import EARLIER

FOREIGN = 5  # the exit code of a node whose disk is another cluster's
LONG_READ = 5  # seconds after which a node that is stopping may fail it


def check(record: Record) -> Violations:
    faults = record.of("fault")
    for op in record.of("retired"):
        if not any(op.node in fault.data.get("removable", []) and fault.start < op.end < fault.end for fault in faults):
            yield "wrongly-removed", str(op)
    for op in faults:
        if any(code != FOREIGN for code in op.data.get("exit_codes", [])):
            yield "foreign-disk-admitted", str(op)
        if op.data.get("altered"):
            yield "foreign-disk-altered", str(op)
        if op.data.get("unnamed"):
            yield "clock-unnamed", str(op)
        if op.data.get("finalized_early"):
            yield "finalized-early", str(op)
    for step in record.of("handover"):
        for op in record.ops:
            meanwhile = step.start < op.start < step.end and op.node != step.node
            if meanwhile and op.outcome in ("40003", "58000", "72000") and op.end - op.start < LONG_READ:
                yield "restart-failed-request", f"{op} during {step}"
    for op in record.ok("earlier"):
        if op["rows"][0][0] != EARLIER:
            yield "foreign-data-lost", str(op)
    for op in record.of("restore"):
        if not op.ok:
            yield "backup-unusable", str(op)
