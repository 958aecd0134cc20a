"""Checks the order service against its final table, and its sequences against the clock."""

import bisect
import itertools
from collections import Counter, defaultdict
from typing import Any

from record import Op, Record, Violations, check_saved


def check(record: Record) -> Violations:
    drawn = [op for op in record.of("order", "abandon", "draw") if op.data.get("values")]
    serial = [op for op in drawn if op["serial"]]
    for ops in (serial, [op for op in drawn if not op["serial"]]):
        for value in repeated([value for op in ops for value in op["values"]]):
            yield "sequence-repeats", f"{value} was given out more than once"
    yield from check_order(serial)
    for op in record.ok("compare"):
        if op["scanned"] != op["found"]:
            yield "index-disagrees", f"{op}: the index gave {[r for r in op['found'] if r not in op['scanned']]}"
    if record.ok("compare") and not any(op["indexed"] for op in record.ok("compare")):
        yield "index-unused", "no comparison read through the index"
    for final in record.ok("orders"):
        yield from check_inserts(record.of("order"), final["rows"])
        yield from check_takers(record.of("take"), final["rows"])


def repeated(values: list[int]) -> list[int]:
    return [value for value, times in Counter(values).items() if times > 1]


def check_order(ops: list[Op]) -> Violations:
    ops = sorted(ops, key=lambda op: op.end)
    highest = [0, *itertools.accumulate((max(op["values"]) for op in ops), max)]
    for op in ops:
        before = highest[bisect.bisect_left(ops, op.start, key=lambda op: op.end)]
        if min(op["values"]) <= before:
            yield "sequence-order", f"{op} began after {before} was returned"


def check_inserts(orders: list[Op], rows: list[Any]) -> Violations:
    saved = defaultdict(list)
    for key, mark, code, _, _ in rows:
        saved[mark].append([key, code])
    for column in (0, 2, 3):
        for value in repeated([row[column] for row in rows]):
            yield "unique-index", f"column {column} of orders has {value} twice"
    began = {op["mark"]: op.start for op in orders}
    codes, refs = ({row[column]: began.get(row[1], 0) for row in rows} for column in (2, 3))
    for op in orders:
        mine = saved.pop(op["mark"], [])
        wanted = zip(op["codes"], op["refs"], strict=True)
        taken = {code for code, ref in wanted if min(codes.get(code, op.end), refs.get(ref, op.end)) < op.end}
        missing = set(op["codes"]) - {code for _, code in mine}
        yielding = op["shape"] == "yielding"
        if mine or not yielding or op.data.get("rows"):
            yield from check_saved(op, min(len(mine), 1))
        if (op.outcome == "23505" and not taken) or (yielding and (op.ok or mine) and missing - taken):
            yield "false-duplicate", f"{op} was refused a key that nobody has"
        if mine and missing and not yielding:
            yield "partial-or-duplicate-rows", f"{op} left {mine}"
        if mine and "rows" in op.data and sorted(mine) != sorted(op["rows"]):
            yield "wrong-answer", f"{op} left {mine}"
    if saved:
        yield "invented-data", f"nobody committed the orders {list(saved)[:10]}"


def check_takers(takes: list[Op], rows: list[Any]) -> Violations:
    saved = defaultdict(list)
    for key, _, _, _, text in rows:
        takers = text.split(",")[:-1]
        if len(takers) != 1:
            yield "job-taken-twice" if takers else "job-never-taken", f"order {key} was taken by {takers}"
        for mark in takers:
            saved[mark].append(key)
    for op in takes:
        mine = saved.pop(op["mark"], [])
        if mine or op.data.get("ids"):
            yield from check_saved(op, min(len(mine), 1))
        if mine and "ids" in op.data and sorted(mine) != sorted(op["ids"]):
            yield "partial-or-duplicate-rows", f"{op} took {mine}"
    if saved:
        yield "invented-data", f"nobody took orders as {list(saved)[:10]}"
