"""Checks a cluster that already runs on other machines, while something else injects the faults. See README.md."""

import argparse
import json
import sys
import time
from pathlib import Path

import links
from cluster import Remote
from drive import Load, recover
from mixes import MIXES
from record import Op, Record
from report import report


def run(args: argparse.Namespace) -> None:
    record, mix = Record(), MIXES[args.mix]
    record.begin("clock", offset=time.time() - time.monotonic()).finish("ok")
    cluster = Remote(args.program, args.urls.read_text().split(), record)
    try:
        load = Load(cluster, mix, args.seed)
        print(f"The clients started at {time.time():.0f}", flush=True)
        deadline = time.monotonic() + args.seconds
        while recover(cluster, mix) and time.monotonic() < deadline:
            time.sleep(1)
        load.finish()
        cluster.note_exits()
    finally:
        record.save(args.record)


def gauge(args: argparse.Namespace) -> None:
    """All machines sample at the same moments."""
    while True:
        time.sleep(links.PERIOD - time.time() % links.PERIOD)
        print(json.dumps([time.time(), *links.counters("self")[args.device]]), flush=True)


def add_outside_events(record: Record, faults: list[str], gauges: list[list[str]], mbit: int) -> None:
    """Puts the faults on the record's clock, and the links' samples from before the first of them."""
    (clock,) = record.of("clock")
    for fault in map(json.loads, faults):
        start, end = fault.pop("start") - clock["offset"], fault.pop("end") - clock["offset"]
        record.ops.append(Op("fault", start, end, "ok", data=fault))
    began, ended = record.of("recovery")[0].start, record.of("recovery")[-1].end
    calm_until = min([ended, *(op.start for op in record.of("fault"))])
    machines = [{int(sample[0] / links.PERIOD): sample for sample in map(json.loads, lines)} for lines in gauges]
    for tick in range(
        int((began + clock["offset"]) / links.PERIOD), int((calm_until + clock["offset"]) / links.PERIOD)
    ):
        if machines and all(tick in machine for machine in machines):
            times = [machine[tick][0] - clock["offset"] for machine in machines]
            counts = [count for machine in machines for count in machine[tick][1:]]
            record.ops.append(Op("gauge", min(times), max(times), "ok", data={"bytes": counts, "rate": mbit * 1e6 / 8}))
    if gauges and not record.of("gauge"):
        raise ValueError("the gauges have no sample from between the clients' start and the first fault")


def check(args: argparse.Namespace) -> None:
    record = Record.load(args.record)
    gauges = [path.read_text().splitlines() for path in args.gauges]
    add_outside_events(record, args.faults.read_text().splitlines(), gauges, args.mbit)
    sys.exit(0 if report(record) else 1)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("run", help="run the clients against a cluster that has no tables, and record them")
    command.set_defaults(action=run)
    command.add_argument("program", type=Path, help="the leasegrid program, for `status`")
    command.add_argument("urls", type=Path, help="a file with the URLs of nodes 1 to 8, one a line")
    command.add_argument("record", type=Path, help="where to write the record")
    command.add_argument("--seconds", type=float, default=120, help="the faults must end within this time")
    command.add_argument("--seed", type=int, default=1, help="fixes the clients' choices")
    command.add_argument("--mix", choices=MIXES, default="contended", help="which clients run")
    command = commands.add_parser("gauge", help="on a node's machine, print a link's counters until stopped")
    command.set_defaults(action=gauge)
    command.add_argument("device", help="the network device that is capped")
    command = commands.add_parser("check", help="check a record")
    command.set_defaults(action=check)
    command.add_argument("record", type=Path)
    command.add_argument("faults", type=Path, help="what was done to the nodes, one JSON object a line")
    command.add_argument("--gauges", type=Path, nargs="+", default=[], help="what `gauge` printed on each machine")
    command.add_argument("--mbit", type=int, default=50, help="the rate of those links")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = arguments()
    parsed.action(parsed)
