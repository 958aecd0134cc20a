#!/usr/bin/env python3
"""Prints where the time went in one job of scripts/many-machines, whose nodes had LEASEGRID_LOG=info,probe=trace.

    scripts/where-the-time-goes.py FOLDER NODES NAME [FROM TO]

FOLDER has each machine's results, in a folder named by its number. FROM and TO are seconds after the start of the job
NAME. By default they span its updates without the warm-up, or all of it if it had none.
"""

import re
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

WARM_UP_SECONDS = 5
# Lesser queries, such as the job's audits, have fewer.
LEAST_PHASES_OF_A_JOIN = 6


class Line(NamedTuple):
    at: float
    node: int
    target: str
    text: str


def read_lines(log: Path, node: int) -> Iterable[Line]:
    for at, target, text in re.findall(r"^(\S+) TRACE probe::(\w+): (.*)$", log.read_text(errors="replace"), re.M):
        yield Line(datetime.fromisoformat(at).timestamp(), node, target, text)


def buckets(line: Line) -> Counter[int]:
    return Counter({int(bucket): int(count) for bucket, count in re.findall(r"(\d+): (\d+)", line.text)})


def span_of_updates(lines: list[Line]) -> tuple[float, float] | None:
    admitted: Counter[int] = Counter()
    for line in lines:
        if line.text.startswith("admission "):
            admitted[int(line.at)] += buckets(line).total()
    busy = sorted(second for second, count in admitted.items() if count > max(admitted.values()) / 4)
    return (busy[0] + WARM_UP_SECONDS, busy[-1]) if len(busy) > 2 * WARM_UP_SECONDS else None


def bucket_at(counts: Counter[int], share: float) -> int:
    return min(at for at in counts if sum(n for bucket, n in counts.items() if bucket <= at) >= share * counts.total())


def print_stages(lines: list[Line], seconds: float) -> None:
    stages: dict[str, dict[int, Counter[int]]] = defaultdict(lambda: defaultdict(Counter))
    for line in lines:
        if line.target == "second":
            stages[line.text.split()[0]][line.node] += buckets(line)
    print("Stages: a second; p50 and p99 in ms; the machines with most of the slowest 1%")
    for stage, by_node in sorted(stages.items()):
        counts = sum(by_node.values(), Counter[int]())
        typical, slow = bucket_at(counts, 0.5), bucket_at(counts, 0.99)
        slowest = Counter({node: sum(n for at, n in own.items() if at >= slow) for node, own in by_node.items()})
        worst = ", ".join(f"{node}: {count / slowest.total():.0%}" for node, count in slowest.most_common(4))
        p50, p99 = (2 ** ((bucket + 0.5) / 4) / 1000 for bucket in (typical, slow))
        print(f"  {stage:14}{counts.total() / seconds:9.0f}{p50:8.1f}{p99:8.1f}   {worst}")


def print_phases(lines: list[Line]) -> None:
    began: dict[str, float] = {}
    runs: dict[str, dict[str, dict[int, float]]] = defaultdict(lambda: defaultdict(dict))
    for line in lines:
        if line.target == "phase":
            run, site, phase = (field.split("=")[1] for field in line.text.split())
            if phase.startswith("launched_after_"):
                began[run] = line.at - int(phase.rpartition("_")[2]) / 1e6
            elif site != "0":
                runs[run][phase][line.node] = line.at
    phases: dict[str, list[list[float]]] = defaultdict(list)
    last: dict[str, Counter[int]] = defaultdict(Counter)
    for run in (run for run in began if len(runs[run]) >= LEAST_PHASES_OF_A_JOIN):
        for phase, by_node in runs[run].items():
            times = sorted(at - began[run] for at in by_node.values())
            phases[phase].append([times[len(times) // 2], times[len(times) * 9 // 10], times[-1]])
            last[phase][max(by_node, key=by_node.__getitem__)] += 1
    print("Phases, by exchange: joins; medians in s of when half, 90% and all were done; which were last, how often")
    for phase, joins in sorted(phases.items(), key=lambda item: statistics.median(join[0] for join in item[1])):
        medians = "".join(f"{statistics.median(column):8.2f}" for column in zip(*joins, strict=True))
        print(f"  {phase:14}{len(joins):9}{medians}   {dict(last[phase].most_common(3))}")


def usage(samples: Path, start: float, end: float) -> dict[str, float]:
    rows = [[float(word) for word in line.split()[:10]] for line in samples.read_text().splitlines()]
    rows = [row for row in rows if start <= row[0] <= end]
    changes = (after - before for before, after in zip(rows[0], rows[-1], strict=True))
    seconds, user, kernel, idle, io, withheld, node, packets, sent, disk = changes
    percent = (user + kernel + idle + io + withheld) / 100
    return {
        "the node, %": node / percent,
        "the rest, %": (user + kernel - node) / percent,
        "withheld, %": withheld / percent,
        "idle, %": (idle + io) / percent,
        "disk busy, %": disk / 10 / seconds,
        "packets/s": packets / seconds,
        "MB/s sent": sent / seconds / 1e6,
    }


def print_machines(machines: list[dict[str, float]]) -> None:
    print("Machines: the mean; those with most")
    for kind in machines[0]:
        ranked = sorted(((machine[kind], node) for node, machine in enumerate(machines)), reverse=True)
        most = ", ".join(f"{node}: {value:.0f}" for value, node in ranked[:4])
        print(f"  {kind:14}{statistics.mean(value for value, _ in ranked):9.1f}   {most}")


def main(folder: Path, nodes: int, name: str, offsets: list[float]) -> None:
    # The first machine after the nodes leads the job.
    marks = [line.split() for line in (folder / str(nodes) / "marks").read_text().splitlines()]
    marked = {mark[1]: float(mark[0]) for mark in marks if mark[2:] == [name]}
    start, end = marked["start"], marked["end"]
    lines = [line for node in range(nodes) for line in read_lines(folder / str(node) / "node.log", node)]
    if offsets:
        start, end = start + offsets[0], start + offsets[1]
    else:
        start, end = span_of_updates([line for line in lines if start <= line.at <= end]) or (start, end)
    lines = [line for line in lines if start <= line.at <= end]
    print(f"From {start - marked['start']:.0f} to {end - marked['start']:.0f} s")
    print_stages(lines, end - start)
    print_phases(lines)
    print_machines([usage(folder / str(node) / "samples", start, end) for node in range(nodes)])


if __name__ == "__main__":
    if len(sys.argv) not in (4, 6):
        sys.exit(__doc__)
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3], [float(offset) for offset in sys.argv[4:]])
