#!/usr/bin/env python3
"""Times the main job's join on capped links, against the time that its wire bytes would take on full ones.

Usage: links.py MBIT ...    as root, on a lab of 8 machines that `leasegrid bench main-job` has loaded

Needs psycopg, duckdb, and `leasegrid` and psql on the path. It leaves the links at the last rate.
"""

import re
import statistics
import sys

from queries import RUNS, main_job_join, run_program

MACHINES = 8


def analyse(url: str) -> tuple[float, int]:
    """The join's seconds and wire bytes."""
    statements = ("-c", "SET leasegrid.workers = 64", "-c", "EXPLAIN ANALYZE " + main_job_join())
    plan = run_program("leasegrid", "lab", "exec", "--", "psql", "-XAt", url, *statements)
    wire_bytes, milliseconds = re.findall(r"(\d+) on the wire.*Time: ([\d.]+)", plan, re.DOTALL)[0]
    return float(milliseconds) / 1e3, int(wire_bytes)


def main(*rates: str) -> None:
    url = run_program("leasegrid", "lab", "urls").split()[0]
    for mbit in rates:
        run_program("leasegrid", "lab", "shape", "--rate", f"{mbit}mbit")
        runs = [analyse(url) for _ in range(RUNS)]
        ratios = [seconds / (wire_bytes * 8 / MACHINES / (int(mbit) * 1e6)) for seconds, wire_bytes in runs]
        times = " ".join(f"{seconds:.2f}" for seconds, _ in runs)
        print(f"{mbit} Mbit/s, {runs[0][1]} bytes: {times} s, {statistics.median(ratios):.2f} times", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
