"""Checks that a listener heard each saved entry once, whole and in order, for as long as it stayed connected."""

from collections import defaultdict

from listeners import CHANNELS
from record import Op, Record, Violations


def check(record: Record) -> Violations:
    saved = {(series, number) for series, number in record.final("entries")}
    sent = {(op["series"], op["number"]): op for op in record.of("transfer")}
    hearings = defaultdict(list)
    for op in record.of("hear"):
        hearings[op["session"]].append(op)
    for listen in record.ok("listen"):
        owed = {entry for entry in saved & sent.keys() if (sent[entry].commit_sent or 0) > listen.end}
        yield from check_session(hearings[listen["session"]], saved, owed)


def check_session(ops: list[Op], saved: set[tuple[str, int]], owed: set[tuple[str, int]]) -> Violations:
    last: dict[str, int] = {}
    rest: list[list[object]] = []  # of the transaction that is being heard
    for op in ops:
        for channel, series, number in op["heard"]:
            if not rest:
                if (series, number) not in saved:
                    yield "notified-of-unsaved", f"{op} heard of {series} {number}"
                if number <= last.get(series, 0):
                    yield "notifications-out-of-order", f"{op} heard of {series} {number} after {last[series]}"
                last[series], rest = number, [[name, series, number] for name in CHANNELS]
                owed.discard((series, number))
            if rest.pop(0) != [channel, series, number]:
                yield "notifications-out-of-order", f"{op} heard {channel} of {series} {number} out of turn"
        if op["unreadable"]:
            yield "stale-read", f"{op} could not read {op['unreadable']}"
        if op.ok and (missed := {(series, number) for series, number in owed if number <= op["read"].get(series, 0)}):
            yield "notification-missed", f"{op} could read {missed}"
            owed -= missed
