"""Checks the transaction workload: what was saved, what pg_xact_status said, and each snapshot, exactly."""

import bisect
import itertools
from collections import Counter, defaultdict

from ledger import ACCOUNTS
from record import Op, Record, Violations, check_saved


def check(record: Record) -> Violations:
    times = Counter((series, number) for series, number in record.final("entries"))
    saved: dict[str, list[Op]] = defaultdict(list)
    truth = {}
    # A number is used again only if its COMMIT was never sent, so the last attempt is the one that counts.
    attempts = {(op["series"], op["number"]): op for op in record.of("transfer")}
    for entry, op in attempts.items():
        yield from check_saved(op, times[entry])
        if times[entry]:
            saved[op["series"]].append(op)
    if strays := times.keys() - attempts.keys():
        yield "invented-data", f"nobody inserted the entries {strays}"
    for op in record.of("transfer"):
        if "xid" in op.data:
            entry = op["series"], op["number"]
            if op["xid"] in truth:
                yield "xact-status", f"{op} has an id that was given out before"
            truth[op["xid"]] = "committed" if times[entry] and attempts[entry] is op else "aborted"
    yield from check_statuses(record.ok("status"), truth)
    copies = [op for op in record.ok("page", "revisit", "replica") if "rows" in op.data]
    yield from check_audits(record.ok("audit") + copies, saved)


def check_statuses(questions: list[Op], truth: dict[int, str]) -> Violations:
    settled: dict[int, float] = {}
    for op in sorted(questions, key=lambda op: op.end):
        if op["status"] == truth[op["xid"]]:
            settled.setdefault(op["xid"], op.end)
        elif op["status"] != "in progress" or op["final"]:
            yield "xact-status", f"{op}, but it {truth[op['xid']]}"
        elif settled.get(op["xid"], op.end) < op.start:
            yield "xact-status", f"{op} came after a final answer"


def check_audits(audits: list[Op], saved: dict[str, list[Op]]) -> Violations:
    acks = {series: [op.end for op in ops if op.ok] for series, ops in saved.items()}
    cuts = []
    for audit in audits:
        cut = Counter({name: count for part, name, count, _ in audit["rows"] if part == "series"})
        if any(count > len(saved.get(series, [])) for series, count in cut.items()):
            yield "read-of-unsaved", str(audit)
            continue
        cuts.append((cut.total(), cut, audit))
        for series, ends in acks.items():
            if audit.data.get("current", True) and cut[series] < bisect.bisect_left(ends, audit.start):
                yield "stale-read", f"{audit} saw only {cut[series]} entries of {series}"

    # In order of size, each snapshot must hold the one before it; the balances follow along.
    cuts.sort(key=lambda cut: cut[0])
    balances = dict.fromkeys(itertools.product(["payers", "payees"], range(ACCOUNTS)), 0)
    applied: Counter[str] = Counter()
    for _, cut, audit in cuts:
        if applied - cut:
            yield "snapshots-fork", f"{audit} lacks {applied - cut}, which a smaller snapshot had"
            continue
        for series, count in cut.items():
            for op in saved[series][applied[series] : count]:
                balances["payers", op["payer"]] -= op["amount"]
                balances["payees", op["payee"]] += op["amount"]
        applied = cut
        expected = Counter((table, str(account), balance, 0) for (table, account), balance in balances.items())
        expected.update(("series", series, count, count * (count + 1) // 2) for series, count in cut.items())
        got = Counter(tuple(row) for row in audit["rows"])
        if got != expected:
            yield "not-a-snapshot", f"{audit} has {list(got - expected)} and lacks {list(expected - got)}"
