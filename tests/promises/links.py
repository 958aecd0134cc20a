"""How full the lab's links are, from the kernel's counters, and how quick renewals are while they are full."""

import itertools
import math
import time
from pathlib import Path

from record import Op, Record, Violations

FULL = 0.8  # of the rate, on at least one link, for a whole sample
PERIOD = 0.5  # seconds between samples
ENOUGH = 300  # renewals, for a 99th percentile


def counters(process: int | str) -> dict[str, tuple[int, int]]:
    """The bytes received and sent on each device that a process sees."""
    rows = [line.replace(":", " ").split() for line in Path(f"/proc/{process}/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows if row[0] != "lo"}


def gauge(record: Record, pids: dict[int, int], mbit: int) -> None:
    """Records the bytes that each machine has received and sent. The nodes must all be running."""
    op = record.begin("gauge", bytes=[], rate=mbit * 1e6 / 8)
    for _, pid in sorted(pids.items()):
        op["bytes"].extend(map(sum, zip(*counters(pid).values(), strict=True)))
    op.finish("ok")


def watch(record: Record, pids: dict[int, int], mbit: int, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        gauge(record, pids, mbit)
        time.sleep(PERIOD)


def samples(record: Record) -> list[tuple[float, float, list[float]]]:
    """When each sample began and ended, and the share of each link's rate that was used."""
    return [
        (a.start, b.end, [(y - x) / (b.end - a.start) / a["rate"] for x, y in zip(a["bytes"], b["bytes"], strict=True)])
        for a, b in itertools.pairwise(record.ok("gauge"))
    ]


def saturated_renewals(record: Record) -> list[Op]:
    full = [(start, end) for start, end, shares in samples(record) if max(shares) >= FULL]
    renewals = [op for op in record.of("renew") if op.outcome != "55L01"]
    return [op for op in renewals if any(op.start < end and start < op.end for start, end in full)]


def milliseconds(ops: list[Op], percentile: int) -> float:
    """A renewal that failed counts as infinitely slow."""
    times = sorted((op.end - op.start) * 1000 if op.ok else math.inf for op in ops) or [math.nan]
    return times[len(times) * percentile // 100]


def check(record: Record) -> Violations:
    renewals = saturated_renewals(record)
    if record.of("gauge") and len(renewals) < ENOUGH:
        yield "links-not-saturated", f"only {len(renewals)} renewals met a full link, so the run proves nothing of them"
    elif (p99 := milliseconds(renewals, 99)) >= 200:
        yield "slow-renewals", f"p99 of {p99:.0f} ms over {len(renewals)} renewals while a link was full"
