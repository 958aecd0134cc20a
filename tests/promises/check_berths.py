"""Checks reads through indexes against the versions that were written, and the rota for write skew."""

import bisect
import itertools
from collections import Counter

from berths import BUSY, DAY, WIDTH, tag_of
from record import Op, Record, Violations, check_saved


class History:
    """One pier's versions."""

    def __init__(self, shifts: list[Op]) -> None:
        self.acked = sorted((op.end, op["version"]) for op in shifts if op.ok)
        self.sent = sorted((op.commit_sent or 0, op["version"]) for op in shifts if op.may_be_saved)
        self.least, self.most = (
            [0, *itertools.accumulate((version for _, version in events), max)] for events in (self.acked, self.sent)
        )

    def possible(self, op: Op) -> range:
        """From the last version acknowledged before it began, to the last whose COMMIT was sent before it ended."""
        least = self.least[bisect.bisect(self.acked, (op.start,))]
        return range(least, self.most[bisect.bisect(self.sent, (op.end,))] + 1)

    def check(self, op: Op, version: int) -> Violations:
        if version not in (possible := self.possible(op)):
            yield "stale-read" if version < possible.start else "read-of-unsaved", f"{op} should have seen {possible}"


def check(record: Record) -> Violations:
    shifts = record.of("shift")
    histories = {pier: History([op for op in shifts if op["pier"] == pier]) for pier in BUSY}
    for (pier, version), times in Counter((op["pier"], op["version"]) for op in shifts if op.ok).items():
        if times > 1:
            yield "lost-write", f"pier {pier} got version {version} {times} times"
    for final in record.ok("piers"):
        for pier, version in final["rows"]:
            yield from histories.get(pier, History([])).check(final, version)
    for op in record.ok("watch"):
        berths = list(range(op["pier"] * WIDTH, (op["pier"] + 1) * WIDTH))
        versions = {version for rows in op["results"] for row in rows for version in row[1:]}
        if any(sorted(row[0] for row in rows) != berths for rows in op["results"]):
            yield "index-disagrees", str(op)
        elif len(versions) > 1:
            yield "not-a-snapshot", str(op)
        else:
            yield from histories[op["pier"]].check(op, *versions)
    for op in record.ok("spot"):
        yield from check_spot(op, histories[op["pier"]])
    yield from check_rota(record)


def check_spot(op: Op, history: History) -> Violations:
    berths = range(op["pier"] * WIDTH, (op["pier"] + 1) * WIDTH)
    if not op["rows"] and all(op["tag"] in (tag_of(berth, v) for berth in berths) for v in history.possible(op)):
        yield "index-disagrees", f"{op} should have found a row"
    for berth, version in op["rows"]:
        if len(op["rows"]) > 1 or tag_of(berth, version) != op["tag"]:
            yield "index-disagrees", str(op)
        yield from history.check(op, version)


def check_rota(record: Record) -> Violations:
    for final in record.ok("rota"):
        saved, slots = dict(final["rows"]), Counter(slot for _, slot in final["rows"])
        for op in record.of("enrol"):
            yield from check_saved(op, op["id"] in saved)
        for slot, times in slots.items():
            if times > 1 or (slot % DAY and slot - 1 not in slots):
                yield "write-skew", f"slot {slot} was taken {times} times, and the one before it {slots[slot - 1]}"
