"""Checks how the cluster behaved: its errors, its processes, and its return to work after each fault."""

from record import Op, Record, Violations

DOCUMENTED = {"55L01", "55P03", "40001", "40P01", "40003", "58000", "72000"}


def documented(op: Op, faults: list[Op]) -> bool:
    if op.outcome in ("broken", "57P01"):  # only a node that a fault has ended may drop its clients
        return any(op.node in f["ended"] and f.start < op.end and op.connected < f.end for f in faults)
    return (
        op.outcome in DOCUMENTED
        or op.outcome in op.data.get("expected", [])
        or op.outcome[:2] in ("53", "54")
        or (op.outcome == "23505" and op.kind in ("claim", "rename"))
        or (op.outcome == "23505" and op.data.get("duplicate", False))
        or (op.outcome == "57014" and op.data.get("cancelled", False))
        or (op.outcome == "55000" and op.data.get("shared", False))
    )


def check(record: Record) -> Violations:
    faults = record.of("fault")
    retired = {op.node for op in record.of("retired")}
    for op in record.ops:
        if op.kind == "exit":
            if op.node not in retired:
                yield "node-exited", str(op)
        elif op.kind == "crash":
            yield "malformed-answer", op.message
        elif op.kind in ("recovery", "fault") and not op.ok:
            yield "no-progress", str(op)
        elif op.outcome == "pending":
            yield "no-progress", f"{op} was never answered"
        elif not op.ok and op.kind != "restore" and not documented(op, faults):
            yield "undocumented-error", str(op)
        elif op.outcome == "53000" and op.kind in ("renew", "release"):
            yield "holder-turned-away", str(op)
        elif op.ok and not op.data.get("intact", True):
            yield "wrong-answer", str(op)
        elif op.ok and not op.data.get("ordered", True):
            yield "wrong-order", str(op)
