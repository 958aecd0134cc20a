"""An honest record passes, and each doctored copy of it fails the check that it should."""

import json
from collections.abc import Callable
from typing import Any

import pytest
from berths import FAR, WIDTH
from cells import FIXED
from chains import place
from check_cargo import EXPECTED
from feeder import key_at
from ledger import ACCOUNTS
from loads import ABSENT, EMPTY
from mirrors import Mirror
from record import Op, Record
from remote import add_outside_events
from report import violations
from rules import SCALES
from upheavals import EARLIER
from yard import CLEARED, KEPT, SLOTS

Ops = dict[str, Op]


def op(kind: str, start: float, outcome: str = "ok", **data: Any) -> Op:
    return Op(kind, start, start + 0.5, outcome, node=1, data=data, commit_sent=start)


def audit(start: float, *series: str) -> Op:
    """The snapshot after one transfer of 5 in each of `series`."""
    rows = [["series", name, 1, 1] for name in series]
    for table, amount in (("payers", -5), ("payees", 5)):
        rows += [[table, str(i), amount * len(series) if i == 0 else 0, 0] for i in range(ACCOUNTS)]
    return op("audit", start, rows=rows)


def join(start: float, stamp: int) -> Op:
    return op("join", start, rows=[[*row, *[stamp if row[0] == 0 else 0] * 2] for row in EXPECTED])


def feed(series: int, outcome: str) -> Op:
    """Sends rows at 1, 2 and 3 s. The outcome is that of the last."""
    acks = [1.5, 2.5, 3.5] if outcome == "ok" else [1.5, 2.5]
    return op("feed", 3, outcome, series=series, keys=[key_at(second) + series for second in (1, 2, 3)], acks=acks)


def sweep(start: float, *seconds: list[int], low: int = 0) -> Op:
    """Sees the rows that series 1, 2 and so on sent at these times."""
    rows = [[series, len(sent), sum(key_at(s) + series for s in sent)] for series, sent in enumerate(seconds, 1)]
    return op("sweep", start, low=low, rows=[row for row in rows if row[1]], ordered=True)


def flood(renewal_seconds: float, share: float = 1) -> Callable[[Ops], object]:
    """Four seconds in which one link is this full, and 2% of the renewals take this long."""
    extra = [op("gauge", 20 + second, bytes=[0, second * 1000 * share * 1.5], rate=1000) for second in range(5)]
    for index in range(400):
        start = 20 + index / 100
        seconds = 0.01 if index % 50 else renewal_seconds
        extra.append(Op("renew", start, start + seconds, "ok", data={"key": 9, "token": 9}))
    extra.append(op("acquire", 19, keys=[9], mode="exclusive", ttl=3, token=9))
    return lambda ops: ops.update({f"flood {index}": added for index, added in enumerate(extra)})


def fetch(start: float, version: int, *keys: int) -> Op:
    """Asks for keys 5 to 7. Version 0 lacks key 7, version 1 key 6, and version 2 key 5."""
    return op("fetch", start, block=0, keys=[5, 6, 7], rows=[[key, version] for key in keys], intact=True)


def order(start: float, outcome: str, mark: str, codes: list[int], shape: str = "values", **data: Any) -> Op:
    data |= {"values": [key for key, _ in data.get("rows", [])], "serial": True, "expected": ["23505"]}
    return op("order", start, outcome, mark=mark, codes=codes, refs=codes, shape=shape, **data)


def pier(version: int, manifest: int | None = None, berths: int = WIDTH) -> list[list[int]]:
    return [[berth, version, version if manifest is None else manifest] for berth in range(berths)]


def cells(start: float, outcome: str, *steps: dict[str, Any]) -> Op:
    return op("cells", start, outcome, seat="a", steps=list(steps), expected=["23505"])


def look(*changed: tuple[int, int]) -> dict[str, Any]:
    return {"do": "look", "rows": list((dict.fromkeys(FIXED, 0) | dict(changed)).items())}


def both(series: str) -> list[list[Any]]:
    return [["first", series, 1], ["second", series, 1]]


ORDERS = [[1, "a", 10, 10, "t,"], [2, "a", 11, 11, "t,"], [4, "c", 13, 13, "u,"]]


def honest() -> Ops:
    transfer: dict[str, Any] = {"number": 1, "payer": 0, "payee": 0, "amount": 5}
    return {
        "refile": op("refile", 1, block=0, version=1),
        "unsure refile": op("refile", 3, "40003", block=0, version=2),
        "fetch": fetch(5, 2, 6, 7),
        "post": op("post", 1, id="p", digest="1"),
        "cancelled post": op("post", 2, "57014", id="q", digest="2", cancelled=True),
        "inventory": op("inventory", 99, rows=[["p", "1"]]),
        "grant 7": op("acquire", 0, keys=[7, 8], mode="exclusive", ttl=9, token=7),
        "renew 7": op("renew", 1, key=7, token=7),
        "revoke": op("revoke", 2, keys=[8], found=True),
        "revoked renewal": op("renew", 3, "55L01", key=7, token=7),
        "grant 8": op("acquire", 4, keys=[7], mode="exclusive", ttl=3, token=8),
        "grant 1": op("acquire", 0, keys=[0, 1], mode="exclusive", ttl=3, token=1),
        "write a": op("append", 1, key=0, token=1, mark="a"),
        "grant 2": op("acquire", 5, keys=[0], mode="exclusive", ttl=3, token=2),
        "read 2": op("read", 6, key=0, token=2, place=place("a,")),
        "late write": op("append", 6, "55L01", key=0, token=1, mark="x"),
        "late renewal": op("renew", 6, "55L01", key=0, token=1),
        "write b": op("append", 7, key=0, token=2, mark="b"),
        "release 2": op("release", 7.6, key=0, token=2),
        "write c": op("append", 9, key=0, token=None, mark="c", after=place("a,b,")),
        "read": op("read", 10, key=0, token=None, place=place("a,b,c,")),
        "share 3": op("acquire", 11, keys=[0], mode="shared", ttl=3, token=3),
        "share 4": op("acquire", 12, keys=[0], mode="shared", ttl=3, token=4),
        "renew 3": op("renew", 13, key=0, token=3),
        "chains": op("final", 99, table="chains", rows=[[0, "a,b,c,"]]),
        "transfer s": op("transfer", 1, series="s", xid=1, **transfer),
        "transfer t": op("transfer", 1, "40003", series="t", xid=2, **transfer),
        "transfer u": op("transfer", 1, "40001", series="u", xid=3, **transfer),
        "early audit": audit(1, "s"),
        "audit": audit(3, "s", "t"),
        "status": op("status", 3, xid=2, status="committed", final=False),
        "status again": op("status", 4, xid=2, status="committed", final=False),
        "last status": op("status", 99, xid=3, status="aborted", final=True),
        "entries": op("final", 99, table="entries", rows=[["s", 1], ["t", 1]]),
        "restamp": op("restamp", 1, batch=0),
        "unsure restamp": op("restamp", 2, "40003", batch=0),
        "join": join(3, 1),
        "last join": join(99, 1),
        "claim p": op("claim", 1, id="p", name=1),
        "claim q": op("claim", 1, "23505", id="q", name=1),
        "claim r": op("claim", 1, id="r", name=2),
        "roll": op("roll", 2, rows=[["p", 1], ["r", 2]], indexed=[["p", 1], ["r", 2]]),
        "free r": op("free", 3, id="r", found=1),
        "names": op("final", 99, table="names", rows=[["p", 1]]),
        "scan": op("scan", 3, rows=join(3, 1)["rows"], ordered=True),
        "peek": op("peek", 3, key=60, stamp=1),
        "plant": op("plant", 1, key=1000),
        "refused plant": op("plant", 1, "53000", key=1002),
        "tide write": op("append", 2, key=1000, token=None, mark="d"),
        "tide": op("final", 99, table="tide", rows=[[1000, "d,"]]),
        "feed": feed(1, "ok"),
        "unsure feed": feed(2, "40003"),
        "early sweep": sweep(2, [1, 2], [1]),
        "newest": sweep(4, [2, 3], [2, 3], low=key_at(2)),
        "last sweep": sweep(99, [1, 2, 3], [1, 2, 3]),
        "no table": op("look", 0, state=ABSENT),
        "create": op("load", 1, state=EMPTY, size=0),
        "bad load": op("load", 2, "23505", state=1, size=3, duplicate=True),
        "unsure load": op("load", 3, "40003", state=2, size=3),
        "look": op("look", 4, state=2, rows=[[2, 3, 6]]),
        "look again": op("look", 5, state=2),
        "drop and create": op("load", 6, state=EMPTY, size=0),
        "last look": op("look", 99, state=EMPTY, rows=[]),
        "weigh": op("weigh", 1, count=SCALES, total=0),
        "tickets": op("ticket", 1, values=[1, 2]),
        "more tickets": op("ticket", 1, values=[3]),
        "toll": op("toll", 1, id="a", size=3),
        "late toll": op("toll", 2, "57014", id="b", size=1, expected=["57014"]),
        "tolls": op("tolls", 99, rows=[["a", 3]]),
        "refused toll": op("toll", 3, "53200", id="c", size=3),
        "order": order(1, "ok", "a", [10, 11], rows=[[1, 10], [2, 11]]),
        "duplicate order": order(2, "23505", "b", [11, 12]),
        "yielding order": order(3, "ok", "c", [10, 13], "yielding", rows=[[4, 13]]),
        "refused order": order(3, "53000", "d", [14]),
        "draw": op("draw", 4, serial=True, values=[5, 6]),
        "cached draw": op("draw", 5, serial=False, values=[8]),
        "lower cached draw": op("draw", 6, serial=False, values=[2]),
        "take": op("take", 5, mark="t", ids=[1, 2]),
        "unsure take": op("take", 6, "40003", mark="u"),
        "compare": op("compare", 7, indexed=True, scanned=[[0, 3, 7]], found=[[0, 3, 7]]),
        "orders": op("orders", 99, rows=ORDERS),
        "shift": op("shift", 1, pier=0, version=1),
        "watch": op("watch", 2, pier=0, results=[pier(1), pier(1)]),
        "spot": op("spot", 2, pier=0, tag=FAR + 1, rows=[[0, 1]]),
        "empty spot": op("spot", 2, pier=0, tag=0, rows=[]),
        "unsure shift": op("shift", 3, "40003", pier=0, version=2),
        "piers": op("piers", 99, rows=[[0, 2], [1, 0]]),
        "enrol": op("enrol", 1, id="a", slot=0),
        "second enrol": op("enrol", 2, id="b", slot=1),
        "rota": op("rota", 99, rows=[["a", 0], ["b", 1]]),
        "revive": op("revive", 1, "55L01"),
        "census": op("census", 1, build="ok", twins=0, indexes=1),
        "prospect": op("prospect", 1, token=1),
        "discard": op("discard", 1, attached=0),
        "trespass": op("trespass", 1, "55000", expected=["55000"]),
        "permit": op("permit", 1, generation=1, allowed=True),
        "unsure ban": op("permit", 3, "40003", generation=1, allowed=False),
        "ban": op("permit", 5, generation=1, allowed=False),
        "namesake": op("permit", 7, "40003", generation=2, allowed=True),
        "visit": op("visit", 5.4, generation=1),
        "namesake's visit": op("visit", 8, generation=2),
        "removal": op("fault", 60, ended=[], removable=[1]),
        "retired": op("retired", 59.9),
        "stranger": op("fault", 62, ended=[], exit_codes=[5, 5], altered=[]),
        "earlier": op("earlier", 100, rows=[[EARLIER]]),
        "wrong date": op("fault", 63, ended=[], unnamed=[]),
        "restore": op("restore", 100),
        "page": op("page", 3, rows=audit(3)["rows"], current=False, following=True),
        "revisit": op("revisit", 99, rows=audit(3, "s")["rows"], current=False, entries=[1, 1]),
        "restack": op("restack", 1, bay=KEPT, state=2, size=SLOTS),
        "clear": op("restack", 1, bay=CLEARED, state=EMPTY, size=SLOTS),
        "touch": op("touch", 1),
        "patrol": op("patrol", 2, bay=KEPT, state=2, rows=[[2, SLOTS, SLOTS * (SLOTS + 1) // 2]], touches=1),
        "empty patrol": op("patrol", 2, bay=CLEARED, state=EMPTY),
        "mingle": op("fault", 64, ended=[], finalized_early=False),
        "handover": Op("handover", 64, 65, "ok", node=2),
        "recovery": op("recovery", 50),
        "bump": cells(1, "ok", {"do": "bump", "low": 0, "high": 11, "count": 2}),
        "insert": cells(2, "ok", {"do": "insert", "rows": [[1, 7], [11, 9]], "count": 2}),
        "undone": cells(3, "ok", {"do": "delete", "low": 0, "high": 99, "count": 2, "undone": True}),
        "refused": cells(4, "23505", {"do": "recode", "low": 0, "high": 99}),
        "unsure move": cells(5, "40003", {"do": "move", "low": 0, "high": 99}),
        "review": cells(6, "ok", look((0, 1), (10, 1), (11, 7), (21, 9))),
        "stamp": op("stamp", 1, key=0, token=None, mark="a", upsert=True, rows=[[0]]),
        "reissue": op("reissue", 2, codes=[0, 1]),
        "missed stamp": op("stamp", 2, key=0, token=None, mark="b", upsert=False, rows=[]),
        "glance": op("glance", 3, codes=[0], rows=[[0, place("a,")]]),
        "badges": op("badges", 99, rows=[[0, "a,"]]),
        "reconcile": op("reconcile", 1, rows=[]),
        "witness": op("witness", 1, "55L01", shown=[5, 5]),
        "listen": op("listen", 0, session="l"),
        "hear": op("hear", 2, session="l", read={"s": 1}, heard=both("s"), unreadable=[]),
        "cut off": op("hear", 3, "08006", session="l", heard=both("t")[:1], unreadable=[], expected=["08006"]),
        "late listen": op("listen", 2, session="m"),
        "late hear": op("hear", 3, session="m", read={"s": 1, "t": 1}, heard=[], unreadable=[]),
        "replica": op("replica", 3, rows=audit(3, "s")["rows"]),
    }


def change(target: str, /, **values: Any) -> Callable[[Ops], object]:
    def doctor(ops: Ops) -> None:
        for name, value in values.items():
            (vars(ops[target]) if name in vars(ops[target]) else ops[target].data)[name] = value

    return doctor


def add(extra: Op) -> Callable[[Ops], object]:
    return lambda ops: ops.update(extra=extra)


DOCTORED: list[tuple[str, Callable[[Ops], object]]] = [
    ("lost-write", change("chains", rows=[[0, "a,b,"]])),
    ("lost-write", change("chains", rows=[])),
    ("lost-write", change("entries", rows=[["t", 1]])),
    ("lost-write", change("names", rows=[])),
    ("lost-write", change("names", rows=[["p", 1], ["r", 2]])),
    ("refused-write-saved", change("write b", outcome="55L01")),
    ("refused-write-saved", change("transfer t", outcome="40001")),
    ("refused-write-saved", change("transfer t", commit_sent=None)),
    ("refused-write-saved", change("roll", rows=[["q", 1]], indexed=[["q", 1]])),
    ("write-applied-twice", change("chains", rows=[[0, "a,b,c,c,"]])),
    ("write-applied-twice", add(join(4, 3))),
    ("invented-data", change("chains", rows=[[0, "a,b,c,z,"]])),
    ("invented-data", change("entries", rows=[["s", 1], ["t", 1], ["z", 1]])),
    ("read-of-unsaved", change("read", place=place("a,b,x,"))),
    ("read-of-unsaved", add(audit(4, "s", "t", "u"))),
    ("read-of-unsaved", add(join(4, 2))),
    ("xact-status", change("status", status="aborted")),
    ("xact-status", change("status", status=None)),
    ("xact-status", change("status again", status="in progress")),
    ("xact-status", change("last status", status="in progress")),
    ("xact-status", change("last status", status="committed")),
    ("xact-status", add(op("transfer", 9, "40001", series="v", number=1, xid=3))),
    ("token-order", change("share 4", token=3)),
    ("token-order", change("grant 1", start=20, end=21)),
    ("stale-write", change("chains", rows=[[0, "b,a,c,"]])),
    ("stale-write", change("write a", superseded=True)),
    ("write-under-shared", change("write a", shared=True)),
    ("doubled-grant", change("late renewal", outcome="ok")),
    ("doubled-grant", change("grant 2", start=1.6, end=2)),
    ("doubled-grant", change("share 3", mode="exclusive")),
    ("doubled-grant", change("share 4", mode="exclusive")),
    ("doubled-grant", add(op("acquire", 1.6, keys=[1], mode="shared", ttl=3, token=9))),
    ("doubled-grant", change("write c", after=place("a,"))),
    ("doubled-grant", add(op("read", 7, key=0, token=2, place=place("a,b,c,")))),
    ("lease-ended-early", change("renew 3", outcome="55L01")),
    ("leased-read-behind", change("read 2", place=place(""))),
    ("stale-read", change("read", place=place("a,b,"))),
    ("stale-read", add(audit(4))),
    ("stale-read", add(join(4, 0))),
    ("not-a-snapshot", lambda ops: ops["audit"]["rows"].pop()),
    ("not-a-snapshot", lambda ops: ops["audit"]["rows"].append(ops["audit"]["rows"][-1])),
    ("not-a-snapshot", change("transfer t", amount=6)),
    ("not-a-snapshot", change("join", rows=[[*row, 0, 1] for row in EXPECTED])),
    ("snapshots-fork", add(audit(1, "t"))),
    ("partial-or-duplicate-rows", lambda ops: ops["join"]["rows"].pop()),
    ("partial-or-duplicate-rows", lambda ops: ops["join"]["rows"].append(ops["join"]["rows"][0])),
    ("unique-index", change("roll", rows=[["p", 1], ["r", 1]], indexed=[["p", 1], ["r", 1]])),
    ("unique-index", change("roll", indexed=[["p", 1]])),
    ("undocumented-error", change("transfer u", outcome="XX000")),
    ("undocumented-error", change("transfer u", outcome="23505")),
    ("undocumented-error", change("transfer u", outcome="broken")),
    ("node-exited", add(Op("exit", 1, 2, "ok", node=2))),
    ("malformed-answer", add(op("crash", 1))),
    ("no-progress", change("recovery", outcome="stuck")),
    ("no-progress", change("transfer t", outcome="pending")),
    ("no-progress", change("names", outcome="58000")),
    ("no-progress", add(op("ending", 99, "pending"))),
    ("wrong-order", change("scan", ordered=False)),
    ("wrong-order", change("newest", ordered=False)),
    ("partial-or-duplicate-rows", lambda ops: ops["scan"]["rows"].pop()),
    ("stale-read", change("peek", stamp=0)),
    ("write-applied-twice", change("peek", stamp=3)),
    ("lost-write", change("tide", rows=[[1000, ""]])),
    ("lost-write", change("refused plant", outcome="ok")),
    ("refused-write-saved", change("tide", rows=[[1000, "d,"], [1002, ""]])),
    ("invented-data", change("tide", rows=[[1000, "d,"], [1004, ""]])),
    ("stale-read", add(sweep(4, [1, 2], [1, 2]))),
    ("stale-read", add(sweep(4, [], [2], low=key_at(2)))),
    ("not-a-snapshot", add(sweep(3, [1, 3], [1, 2]))),
    ("not-a-snapshot", add(sweep(4, [1, 2, 3, 3], [1, 2]))),
    ("partial-or-duplicate-rows", lambda ops: ops["newest"]["rows"].append(ops["newest"]["rows"][0])),
    ("refused-write-saved", change("unsure feed", outcome="53000")),
    ("invented-data", add(sweep(4, [1, 2, 3], [1, 2], [1]))),
    ("invented-data", add(sweep(1, [1, 2, 3]))),
    ("read-of-unsaved", change("last sweep", rows=sweep(99, [1], [1])["rows"])),
    ("read-of-unsaved", change("last sweep", rows=sweep(99, [1, 2, 3], [1, 2])["rows"])),
    ("snapshots-fork", add(sweep(2, [1], [1, 2]))),
    ("undocumented-error", change("unsure feed", outcome="23505")),
    ("partial-or-duplicate-rows", change("look", rows=[[2, 2, 3]])),
    ("partial-or-duplicate-rows", change("look", rows=[[2, 3, 6], [1, 1, 1]])),
    ("refused-write-saved", change("look again", state=1)),
    ("refused-write-saved", change("unsure load", outcome="ok", commit_sent=None)),
    ("invented-data", change("look again", state=7)),
    ("stale-read", change("look again", state=EMPTY)),
    ("stale-read", change("last look", state=2)),
    ("stale-read", change("last look", state=ABSENT)),
    ("unique-index", change("bad load", outcome="ok")),
    ("undocumented-error", change("bad load", duplicate=False)),
    ("stale-read", add(fetch(2, 0, 5, 6))),
    ("stale-read", add(fetch(6, 1, 5, 7))),
    ("partial-or-duplicate-rows", add(fetch(6, 2, 6))),
    ("partial-or-duplicate-rows", add(fetch(6, 2, 5, 6, 7))),
    ("refused-write-saved", change("unsure refile", outcome="40001")),
    ("wrong-answer", change("fetch", intact=False)),
    ("lost-write", change("inventory", rows=[])),
    ("invented-data", change("inventory", rows=[["p", "1"], ["p", "9"]])),
    ("refused-write-saved", change("inventory", rows=[["p", "1"], ["q", "2"]])),
    ("undocumented-error", change("cancelled post", cancelled=False)),
    ("revoked-lease-honoured", change("revoked renewal", outcome="ok")),
    ("lease-ended-early", change("revoke", keys=[9])),
    ("doubled-grant", change("revoke", keys=[9])),
    ("holder-turned-away", change("renew 7", outcome="53000")),
    ("not-a-snapshot", change("weigh", total=1)),
    ("not-a-snapshot", change("weigh", count=SCALES - 1)),
    ("sequence-repeats", change("more tickets", values=[2])),
    ("lost-write", change("tolls", rows=[])),
    ("refused-write-saved", change("tolls", rows=[["a", 3], ["b", 1]])),
    ("partial-or-duplicate-rows", change("tolls", rows=[["a", 2]])),
    ("invented-data", change("tolls", rows=[["a", 3], ["z", 1]])),
    ("undocumented-error", change("late toll", expected=[])),
    ("lease-inherited", change("discard", attached=1)),
    ("lease-inherited", change("discard", outcome="55L01")),
    ("forbidden-act", change("trespass", outcome="ok")),
    ("old-rights", change("visit", start=5.6)),
    ("old-rights", change("unsure ban", outcome="ok")),
    ("old-rights", change("namesake's visit", generation=1)),
    ("old-rights", change("namesake", outcome="40001")),
    ("wrongly-removed", change("removal", removable=[2])),
    ("wrongly-removed", change("removal", start=70)),
    ("wrongly-removed", change("retired", end=70)),
    ("orphan", lambda ops: ops.update(lineage=op("lineage", 1, rows=[["heirs", 1]]))),
    ("advisory-lock-doubled", lambda ops: ops.update(tally=op("tally", 1, n=1), rival=op("tally", 2, n=1))),
    ("foreign-disk-admitted", change("stranger", exit_codes=[5, None])),
    ("foreign-disk-altered", change("stranger", altered=["journal/1"])),
    ("foreign-data-lost", change("earlier", rows=[[EARLIER - 1]])),
    ("clock-unnamed", change("wrong date", unnamed=["+2y"])),
    ("backup-unusable", change("restore", outcome="refused")),
    ("refused-write-saved", change("tolls", rows=[["a", 3], ["c", 3]])),
    ("refused-write-saved", change("orders", rows=[*ORDERS, [9, "d", 14, 14, "u,"]])),
    ("refused-write-saved", change("unsure take", outcome="53200")),
    ("sequence-repeats", change("draw", values=[5, 5])),
    ("sequence-repeats", change("lower cached draw", values=[8])),
    ("sequence-order", change("draw", values=[3, 6])),
    ("unique-index", change("orders", rows=[*ORDERS[:2], [4, "c", 13, 11, "u,"]])),
    ("false-duplicate", change("duplicate order", codes=[12, 15], refs=[12, 15])),
    ("false-duplicate", change("yielding order", codes=[15, 13], refs=[15, 13])),
    ("partial-or-duplicate-rows", change("orders", rows=ORDERS[1:])),
    ("partial-or-duplicate-rows", change("take", ids=[1])),
    ("lost-write", change("orders", rows=ORDERS[:2])),
    ("wrong-answer", change("yielding order", rows=[[3, 13]])),
    ("invented-data", change("orders", rows=[*ORDERS, [9, "z", 20, 20, "u,"]])),
    ("job-taken-twice", change("orders", rows=[*ORDERS[:2], [4, "c", 13, 13, "u,t,"]])),
    ("job-never-taken", change("orders", rows=[*ORDERS[:2], [4, "c", 13, 13, ""]])),
    ("index-disagrees", change("compare", found=[[0, 2, 3]])),
    ("index-unused", change("compare", indexed=False)),
    ("index-disagrees", change("watch", results=[pier(1), pier(1, berths=WIDTH - 1)])),
    ("index-disagrees", change("spot", rows=[])),
    ("index-disagrees", change("spot", rows=[[1, 1]])),
    ("not-a-snapshot", change("watch", results=[pier(1, manifest=0)])),
    ("not-a-snapshot", change("watch", results=[pier(0), pier(1)])),
    ("stale-read", change("watch", results=[pier(0)])),
    ("stale-read", change("empty spot", rows=[[0, 0]])),
    ("read-of-unsaved", change("watch", results=[pier(2)])),
    ("read-of-unsaved", change("unsure shift", outcome="53000")),
    ("lost-write", change("unsure shift", outcome="ok", version=1)),
    ("write-skew", change("rota", rows=[["a", 0], ["b", 0]])),
    ("write-skew", change("rota", rows=[["a", 0], ["b", 2]])),
    ("released-lease-honoured", change("revive", outcome="ok")),
    ("unique-index", change("census", twins=1)),
    ("lost-write", change("census", indexes=0)),
    ("refused-write-saved", change("census", build="23505")),
    ("false-holder", change("prospect", token=None)),
    ("stale-read", change("page", current=True)),
    ("not-a-snapshot", change("page", rows=audit(3, "s")["rows"][1:])),
    ("read-of-unsaved", change("page", rows=audit(3, "u")["rows"])),
    ("feed-broken", change("page", outcome="72000")),
    ("not-a-snapshot", change("revisit", rows=audit(3, "s")["rows"][:-1])),
    ("wrong-moment", change("revisit", entries=[2, 2])),
    ("wrong-moment", change("revisit", entries=[0, 0])),
    ("stale-read", change("empty patrol", state=1)),
    ("refused-write-saved", change("restack", outcome="40001")),
    ("partial-or-duplicate-rows", change("patrol", rows=[[2, 1, 1], [1, SLOTS - 1, 0]])),
    ("lost-write", change("patrol", touches=0)),
    ("write-applied-twice", change("patrol", touches=2)),
    ("finalized-early", change("mingle", finalized_early=True)),
    ("restart-failed-request", add(op("echo", 64.2, "58000"))),
    (
        "undocumented-error",
        lambda ops: ops.update(kill=op("fault", 70, ended=[1]), echo=Op("echo", 72, 73, "broken", 1, connected=71)),
    ),
    ("wrong-answer", change("bump", steps=[{"do": "bump", "low": 0, "high": 11, "count": 3}])),
    ("wrong-answer", change("bump", outcome="40001")),
    ("wrong-answer", change("refused", outcome="ok")),
    ("wrong-answer", change("unsure move", outcome="40001")),
    ("wrong-answer", lambda ops: ops["undone"]["steps"][0].pop("undone")),
    ("wrong-answer", change("review", steps=[look((0, 1), (11, 7), (21, 9))])),
    ("wrong-answer", change("review", steps=[look((0, 1), (10, 1), (1, 7), (21, 9))])),
    ("wrong-answer", lambda ops: ops["review"]["steps"][0]["rows"].append((0, 1))),
    ("wrong-answer", add(cells(7, "40001", look((0, 1), (10, 1), (1, 7), (11, 9))))),
    ("wrong-answer", add(cells(7, "ok", {"do": "insert", "rows": [[11, 3]], "count": 1}))),
    ("wrong-answer", change("stamp", rows=[[1]])),
    ("wrong-answer", change("missed stamp", upsert=True)),
    ("wrong-answer", change("reissue", codes=[1, 2])),
    ("wrong-answer", change("reissue", start=3, end=4)),
    ("index-disagrees", change("glance", rows=[])),
    ("stale-read", change("glance", rows=[[0, place("")]])),
    ("lost-write", change("badges", rows=[])),
    ("write-applied-twice", change("badges", rows=[[0, "a,a,"]])),
    ("refused-write-saved", change("badges", rows=[[0, "a,b,"]])),
    ("unique-index", change("badges", rows=[[0, "a,"], [0, "a,"]])),
    ("trigger-disagrees", change("reconcile", rows=[["chains", 1]])),
    ("shown-past-its-lock", change("witness", shown=[5, 6])),
    ("notified-of-unsaved", change("hear", heard=both("s") + both("u"))),
    ("notifications-out-of-order", change("hear", heard=both("s") * 2)),
    ("notifications-out-of-order", change("hear", heard=both("s")[::-1])),
    ("notifications-out-of-order", change("hear", heard=both("s")[:1])),
    ("notification-missed", change("hear", heard=[])),
    ("notification-missed", change("late listen", start=0, end=0.5)),
    ("stale-read", change("hear", unreadable=[["s", 1]])),
    ("stale-read", change("replica", rows=audit(3)["rows"])),
    ("not-a-snapshot", lambda ops: ops["replica"]["rows"].pop()),
    ("slow-renewals", flood(0.21)),
    ("links-not-saturated", flood(0.01, share=0.5)),
]


def failed_checks(ops: Ops) -> set[str]:
    return {name for name, _ in violations(Record(list(ops.values())))}


def test_an_honest_record_passes() -> None:
    ops = honest()
    assert failed_checks(ops) == set()
    flood(0.19)(ops)
    assert failed_checks(ops) == set()


@pytest.mark.parametrize(("check", "doctor"), DOCTORED, ids=[check for check, _ in DOCTORED])
def test_a_doctored_record_fails(check: str, doctor: Callable[[Ops], object]) -> None:
    ops = honest()
    doctor(ops)
    assert check in failed_checks(ops)


@pytest.mark.parametrize(
    ("ended", "busy", "expected"),
    [([1], 1, set()), ([2], 1, {"undocumented-error"}), ([1], 0.5, {"links-not-saturated"})],
)
def test_outside_faults_and_gauges_are_checked(ended: list[int], busy: float, expected: set[str]) -> None:
    ops = honest()
    flood(0.01)(ops)
    kept = [
        each
        for each in ops.values()
        if each.kind not in ("gauge", "fault", "retired", "recovery") and each.outcome != "broken"
    ]
    record = Record(
        [*kept, op("clock", 0, offset=1000), op("recovery", 19), op("recovery", 40), op("echo", 31, "broken")]
    )
    fault = {"name": "power", "nodes": ended, "ended": ended, "start": 1030, "end": 1035}
    samples = [json.dumps([1000 + tick / 2, 0, tick * 62_500 * busy]) for tick in range(100)]
    add_outside_events(record, [json.dumps(fault)], [samples], mbit=1)
    assert {name for name, _ in violations(record)} == expected


@pytest.mark.parametrize(("kind", "commit", "flaws"), [("u", 8, set()), ("c", 8, {"intact"}), ("u", 7, {"ordered"})])
def test_a_mirror_notices_repeated_and_late_changes(kind: str, commit: int, flaws: set[str]) -> None:
    def page(kind: str, commit: int) -> str:
        line = {"op": kind, "after": {"id": 0, "balance": 1}, "source": {"table": "payers", "commit": str(commit)}}
        return json.dumps(line) + "\n" + json.dumps({"cursor": "c", "resolved": str(commit + 2)})

    mirror, second = Mirror(), op("page", 2)
    mirror.apply(op("page", 1), page("r", 5))
    mirror.apply(second, page(kind, commit))
    assert {name for name in ("intact", "ordered") if not second[name]} == flaws
