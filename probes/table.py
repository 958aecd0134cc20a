"""Sums up the results of scripts/many-machines with these probes. Usage: table.py FOLDER NODES NAME [FROM TO]

FOLDER has a folder for each machine, whose name ends in its number. FROM and TO are seconds after the start of the step NAME.
By default they are the longest stretch of the step in which the nodes served updates.
"""

import collections
import re
import statistics
import sys
from pathlib import Path

root, count, name = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
machines = {int(re.findall(r"\d+", path.name)[-1]): path for path in root.iterdir() if path.is_dir()}
marks = [line.split() for line in (machines[count] / "marks").read_text().splitlines()]
marked = {mark[1]: float(mark[0]) for mark in marks if mark[2:] == [name]}
start, end = marked["start"], marked.get("end", float("inf"))

probes, events = [], []
for node in range(count):
    for line in (machines[node] / "node.log").read_text(errors="replace").splitlines():
        found = re.match(r"(PROBE|EVENT) ([\d.]+) (.*)", line)
        if found and start <= float(found[2]) <= end:
            (probes if found[1] == "PROBE" else events).append((float(found[2]), node, found[3].split()))


def buckets(word):
    return {int(at): int(n) for at, n in re.findall(r",(\d+):(\d+)", word) if at != "112"}


if len(sys.argv) > 4:
    start, end = start + float(sys.argv[4]), start + float(sys.argv[5])
else:
    admitted = collections.Counter()
    for at, _, words in probes:
        admitted[int(at)] += sum(sum(buckets(word).values()) for word in words if word.startswith("admit"))
    busy = sorted(second for second, n in admitted.items() if n > max(admitted.values()) / 4)
    print(f"updates from {busy[0] - start:.0f} to {busy[-1] - start:.0f} s, of which the first five warm up")
    start, end = busy[0] + 5, busy[-1]


def quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


stages = collections.defaultdict(lambda: collections.defaultdict(collections.Counter))
for at, node, words in probes:
    for word in words if start <= at <= end else []:
        stages[word.split(",")[0]][node].update(buckets(word))
for stage, by_node in stages.items():
    total = sum(by_node.values(), collections.Counter())
    if not total:
        continue

    def bucket(share, total=total):
        return next(at for at in sorted(total) if sum(n for b, n in total.items() if b <= at) >= share * total.total())

    slow = collections.Counter({node: sum(n for b, n in own.items() if b >= bucket(0.99)) for node, own in by_node.items()})
    worst = ", ".join(f"{node}: {100 * n / slow.total():.0f}%" for node, n in slow.most_common(4))
    p50, p99 = (2 ** ((bucket(share) + 0.5) / 4) / 1000 for share in (0.5, 0.99))
    print(f"{stage:11} {total.total() / (end - start):8.0f}/s  p50 {p50:6.1f}  p99 {p99:6.1f} ms  slowest 1% at {worst}")

shares = {}
for node in range(count):
    rows = [[float(x) for x in line.split()] for line in (machines[node] / "samples").read_text().splitlines()]
    rows = [row for row in rows if len(row) == 10 and start <= row[0] <= end]
    seconds, user, kernel, idle, io, stolen, own, packets, sent, disk = (b - a for a, b in zip(rows[0], rows[-1]))
    ticks = (user + kernel + idle + io + stolen) / 100
    shares[node] = {
        "node %": own / ticks,
        "rest %": (user + kernel - own) / ticks,
        "withheld %": stolen / ticks,
        "idle %": (idle + io) / ticks,
        "disk busy %": disk / 10 / seconds,
        "packets/s": packets / seconds,
        "MB/s": sent / seconds / 1e6,
    }
for kind in shares[0]:
    ranked = sorted(shares, key=lambda node: -shares[node][kind])
    most = ", ".join(f"{node}: {shares[node][kind]:.0f}" for node in ranked[:4])
    print(f"{kind:12} mean {statistics.mean(own[kind] for own in shares.values()):8.1f}  most at {most}")

runs, began = collections.defaultdict(lambda: collections.defaultdict(dict)), {}
for at, node, (kind, *run, site, detail) in sorted(events):
    if kind == "begin":
        began[node] = at
    elif kind == "launch":
        runs[tuple(run)]["began"][node] = began.get(node, at)
    elif site != "0":
        runs[tuple(run)][kind + " " + detail if kind == "produced" else kind][node] = at
phases, last = collections.defaultdict(list), collections.defaultdict(collections.Counter)
for run in runs.values():
    zero = min(run.pop("began", {0: 0}).values())
    # Only the job's join has so many exchanges.
    if len(run) >= 7 and start <= zero <= end:
        for phase, times in run.items():
            phases[phase].append([quantile(times.values(), share) - zero for share in (0.5, 0.9, 1)])
            last[phase][max(times, key=times.get)] += 1
for phase, all in sorted(phases.items(), key=lambda item: item[1][0]):
    half, most, whole = (statistics.median(column) for column in zip(*all))
    print(f"{phase:12} of {len(all)} joins: {half:.2f}; {most:.2f}; {whole:.2f} s  last were {last[phase].most_common(3)}")
