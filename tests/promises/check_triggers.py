"""Checks what triggers wrote, and what blocks were shown beside their locks."""

from record import Record, Violations


def check(record: Record) -> Violations:
    for op in record.ok("reconcile"):
        if op["rows"]:
            yield "trigger-disagrees", str(op)
    for op in record.of("witness"):
        if len(set(op["shown"])) > 1:
            yield "shown-past-its-lock", str(op)
