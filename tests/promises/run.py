"""Runs clients against a real cluster while its nodes fail, and checks what they were told. See README.md."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster, Lab
from drive import drive
from faults import link
from mixes import MIXES, Mix
from power import Powered
from record import Record
from report import report
from rollouts import Rollouts
from zones import ZoneFaults

LABS = Path("/var/lib/leasegrid-lab")
TINY = ["--split-kib", "1", "--segment-kib", "8", "--load-tasks", "24"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: Path(path).resolve(), help="the leasegrid program")
    parser.add_argument("--seconds", type=float, default=120, help="how long to keep starting faults")
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and the clients' choices, not timing")
    parser.add_argument("--mix", choices=MIXES, default="contended", help="which clients run")
    parser.add_argument("--port", type=int, default=14600, help="the first node's SQL port; the others follow")
    parser.add_argument("--lab", action="store_true", help="use capped links and partitions too; needs root")
    parser.add_argument("--mbit", type=int, default=50, help="the lab's link rate; few cores fill only slower links")
    parser.add_argument("--power", action="store_true", help="make every kill a power cut; needs root")
    parser.add_argument("--role", action="store_true", help="log in as an ordinary role, while a right comes and goes")
    parser.add_argument("--tiny", action="store_true", help="use tiny tablets and segments, to have many")
    parser.add_argument("--out", type=Path, help="a new directory for the record, logs and data")
    parser.add_argument("--inside-lab", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if MIXES[args.mix].calm and not args.lab:
        parser.error(f"--mix {args.mix} needs --lab")
    if MIXES[args.mix].loopback_only and args.lab:
        parser.error(f"--mix {args.mix} runs only on loopback")
    if args.power and (args.lab or MIXES[args.mix].small_disk):
        parser.error("--power needs disks of its own, which the lab and --mix full lack")
    return args


def chosen_mix(args: argparse.Namespace) -> Mix:
    return MIXES[args.mix].as_ordinary_role() if args.role else MIXES[args.mix]


def run_and_check(cluster: Cluster, out: Path, args: argparse.Namespace) -> bool:
    faults = (ZoneFaults if cluster.zones else Rollouts)(cluster, out, args.seed, args.mbit)
    try:
        drive(cluster, faults, chosen_mix(args), args.seconds, args.seed)
    finally:
        cluster.record.save(out / "record.jsonl")
    return report(Record.load(out / "record.jsonl"))


@contextlib.contextmanager
def small_disk(directory: Path) -> Iterator[None]:
    """Mounts a disk in memory, and afterwards leaves its files in its place. Needs root."""
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "promises", directory], check=True)
    try:
        yield
    finally:
        kept = shutil.copytree(directory, directory.with_suffix(".kept"), ignore=shutil.ignore_patterns("ballast"))
        subprocess.run(["umount", directory], check=True)
        Path(kept).replace(directory)


def main() -> bool:
    args = arguments()
    mix = chosen_mix(args)
    if mix.shrunk:
        os.environ["LEASEGRID_TEST_SHRINK"] = "1"
    shape = (mix.node_flags + TINY * args.tiny, mix.nodes, mix.zones)
    lab = Lab(args.program, LABS / os.environ.setdefault("LEASEGRID_LAB", "promises"), 0, Record(), *shape)
    if args.inside_lab:
        return run_and_check(lab, args.out, args)

    out = args.out.resolve() if args.out else Path(tempfile.mkdtemp(prefix="promises-")) / "run"
    out.mkdir(parents=True)
    print(f"The record and logs go to {out}", flush=True)
    if args.lab:
        if lab.directory.exists():
            sys.exit(f"{lab.directory} is in use; set LEASEGRID_LAB to another name")
        try:
            lab.command("up", f"--machines={mix.nodes}", f"--nodes={mix.nodes}", *link(args.mbit), *lab.flags)
            inner = [sys.executable, *sys.argv, "--inside-lab", "--out", str(out)]
            passed = subprocess.run([args.program, "lab", "exec", "--", *inner]).returncode == 0
            kept = ["*.log"] if passed else ["*.log", "node-?", "secrets"]
            (out / "cluster").mkdir()
            paths = [path for pattern in kept for path in lab.directory.glob(pattern)]
            subprocess.run(["cp", "-a", *paths, out / "cluster"], check=False)  # running nodes delete files meanwhile
        finally:
            lab.command("down")
    else:
        cluster = (Powered if args.power else Cluster)(args.program, out / "cluster", args.port, Record(), *shape)
        with small_disk(cluster.directory) if mix.small_disk else contextlib.nullcontext():
            try:
                passed = run_and_check(cluster, out, args)
            finally:
                cluster.shut_down()
    if passed:
        for file in [*out.glob("cluster/*.image"), *filter(Path.is_symlink, out.glob("cluster/node-*"))]:
            file.unlink()
        for directory in [*out.glob("later-*"), *out.glob("cluster/node-*/"), *out.glob("cluster/before-restore-*")]:
            shutil.rmtree(directory)
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
