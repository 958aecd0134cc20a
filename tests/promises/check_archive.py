"""Checks each block as a register with one writer: a read shows one whole version of it, and none goes back."""

from collections import defaultdict

from archive import present
from record import Op, Record, Violations


def check(record: Record) -> Violations:
    first = Op("refile", 0, 0, "ok", data={"version": 0}, commit_sent=0)
    writes: dict[int, list[Op]] = defaultdict(lambda: [first])
    known: dict[int, list[tuple[float, int]]] = defaultdict(list)  # since when a version was acknowledged or shown
    for op in record.of("refile"):
        writes[op["block"]].append(op)
        if op.ok:
            known[op["block"]].append((op.end, op["version"]))

    for read in sorted(record.ok("fetch"), key=lambda op: op.end):
        block, rows = read["block"], [tuple(row) for row in read["rows"]]
        same = [op for op in writes[block] if op.start < read.end and rows == expected(read["keys"], op["version"])]
        saved = [op["version"] for op in same if op.may_be_saved]
        oldest = max((version for since, version in known[block] if since < read.start), default=0)
        if not same:
            yield "partial-or-duplicate-rows", f"{read} is no version of its block"
        elif not saved:
            yield "refused-write-saved", f"{read} saw {same[-1]}"
        elif saved[-1] < oldest:
            yield "stale-read", f"{read} missed version {oldest}, which had been acknowledged or shown"
        else:
            known[block].append((read.end, min(version for version in saved if version >= oldest)))


def expected(keys: list[int], version: int) -> list[tuple[int, int]]:
    return [(key, version) for key in keys if present(key, version)]
