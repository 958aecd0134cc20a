"""Checks the rising keys: each read holds a prefix of every series, no shorter than was acknowledged before it."""

import bisect
import itertools
from collections import Counter

from feeder import key_at
from record import Op, Record, Violations, check_saved


def check(record: Record) -> Violations:
    times = Counter(key for key, _ in record.final("tide"))
    for op in record.of("plant"):
        yield from check_saved(op, times.pop(op["key"], 0))
    if times:
        yield "invented-data", f"nobody planted {list(times)}"

    feeds = {op["series"]: op for op in record.of("feed")}
    sums = {series: [0, *itertools.accumulate(op["keys"])] for series, op in feeds.items()}
    sweeps = sorted(record.ok("sweep"), key=lambda op: op.end)
    for sweep in sweeps:
        yield from check_sweep(sweep, feeds, sums)
    yield from check_growth([sweep for sweep in sweeps if sweep["low"] == 0])
    if sweeps and sweeps[-1]["low"] == 0:
        yield from check_kept(sweeps, feeds)


def check_sweep(sweep: Op, feeds: dict[int, Op], sums: dict[int, list[int]]) -> Violations:
    seen = {series: (count, int(total)) for series, count, total in sweep["rows"]}
    if len(seen) < len(sweep["rows"]):
        yield "partial-or-duplicate-rows", str(sweep)
    if strays := seen.keys() - feeds.keys():
        yield "invented-data", f"{sweep} saw the series {strays}"
    for series, feed in feeds.items():
        count, total = seen.get(series, (0, 0))
        first = bisect.bisect_left(feed["keys"], sweep["low"])
        end = first + count
        possible = len(feed["keys"] if feed.may_be_saved else feed["acks"])
        if count and (end > len(feed["keys"]) or total != sums[series][end] - sums[series][first]):
            yield "not-a-snapshot", f"{sweep} saw {count} rows of series {series}, which are not its first"
        elif count and end > possible:
            yield "refused-write-saved", f"{sweep} saw the last row of {feed}"
        elif count and feed["keys"][end - 1] > key_at(sweep.end + 1):
            yield "invented-data", f"{sweep} saw a row of series {series} before it was sent"
        elif end < (owed := bisect.bisect_left(feed["acks"], sweep.start)):
            yield "stale-read", f"{sweep} saw {end} of {owed} acknowledged rows of series {series}"


def check_growth(sweeps: list[Op]) -> Violations:
    """No row is ever deleted, so reads of the whole table form one chain."""
    cuts = [(Counter({series: count for series, count, _ in sweep["rows"]}), sweep) for sweep in sweeps]
    cuts.sort(key=lambda cut: cut[0].total())
    for (smaller, _), (larger, sweep) in itertools.pairwise(cuts):
        if missing := smaller - larger:
            yield "snapshots-fork", f"{sweep} lacks {missing}, which a smaller snapshot had"


def check_kept(sweeps: list[Op], feeds: dict[int, Op]) -> Violations:
    """The last sweep is the final state."""
    kept = Counter({series: count for series, count, _ in sweeps[-1]["rows"]})
    for sweep in sweeps:
        for series, count, _ in sweep["rows"]:
            if series in feeds and bisect.bisect_left(feeds[series]["keys"], sweep["low"]) + count > kept[series]:
                yield "read-of-unsaved", f"{sweep} saw rows of series {series} past the {kept[series]} that were kept"
