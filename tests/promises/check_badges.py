"""Checks each code's marks as those of a row in `chains`, and that a statement found just the rows of its codes."""

import dataclasses
from collections import defaultdict

from check_chains import LINGER, check_row
from record import Op, Record, Violations


def may_miss(stamp: Op, reissues: list[Op]) -> bool:
    """As in PostgreSQL, an update finds nothing if the row that it waited for has lost its code."""
    return not stamp["upsert"] and any(
        stamp["key"] in op["codes"] and op.start < stamp.end and stamp.start < op.end + LINGER * (not op.ok)
        for op in reissues
    )


def check(record: Record) -> Violations:
    by_code, reissues = defaultdict(list), record.of("reissue")
    for op in record.of("stamp"):
        missed = op.ok and not op["rows"] and may_miss(op, reissues)
        if op.ok and not missed and op["rows"] != [[op["key"]]]:
            yield "wrong-answer", str(op)
        by_code[op["key"]].append(dataclasses.replace(op, kind="append", outcome="40001" if missed else op.outcome))
    for op in record.ok("glance"):
        if sorted(code for code, _ in op["rows"]) != op["codes"]:
            yield "index-disagrees", str(op)
        for code, place in op["rows"]:
            by_code[code].append(dataclasses.replace(op, kind="read", data={"token": None, "place": place}))
    for final in record.ok("badges"):
        texts = dict(final["rows"])
        if len(texts) < len(final["rows"]):
            yield "unique-index", str(final)
        for code in texts.keys() | by_code.keys():
            yield from check_row(texts.get(code, ""), by_code[code])
