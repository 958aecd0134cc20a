"""Checks unique builds that raced a duplicate, and tries of keys that were free."""

from record import SAYS_NOTHING, Record, Violations


def check(record: Record) -> Violations:
    for op in record.ok("census"):
        if op["build"] == "ok" and op["twins"]:
            yield "unique-index", str(op)
        if op["build"] not in SAYS_NOTHING and op["indexes"] != (op["build"] == "ok"):
            yield "refused-write-saved" if op["indexes"] else "lost-write", str(op)
    for op in record.ok("prospect"):
        if op["token"] is None:
            yield "false-holder", str(op)
