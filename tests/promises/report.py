"""Runs every check on a record, and prints the figures and the violations."""

import math
from collections import Counter, defaultdict

import check_cargo
import check_chains
import check_ledger
import check_names
import check_service
from record import Op, Record, Violations

FINAL_TABLES = {"chains", "entries", "names"}


def violations(record: Record) -> Violations:
    yield from check_service.check(record)
    yield from check_cargo.check(record)
    if {op["table"] for op in record.ok("final")} != FINAL_TABLES:
        yield "no-progress", "the final state could not be read, so most checks did not run"
        return
    for checker in (check_chains, check_ledger, check_names):
        yield from checker.check(record)


def latency(ops: list[Op]) -> str:
    """A renewal that failed counts as infinitely slow."""
    times = sorted((op.end - op.start) * 1000 if op.ok else math.inf for op in ops) or [math.nan]
    return f"p50 {times[len(times) // 2]:.1f} ms, p99 {times[len(times) * 99 // 100]:.1f} ms, of {len(ops)}"


def report(record: Record) -> bool:
    """Returns whether every promise held."""
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    for op in record.ops:
        outcomes[op.kind][op.outcome] += 1
    for kind, counts in sorted(outcomes.items()):
        print(f"{kind:9}", ", ".join(f"{count} {outcome}" for outcome, count in counts.most_common()))
    faults, recoveries = record.of("fault"), record.of("recovery")
    print("faults:", dict(Counter(f"{op['name']} {len(op['nodes'])}" for op in faults)))
    working = max((op.data.get("working_after", math.inf) for op in recoveries), default=math.nan)
    healthy = max((op.end - op.start for op in recoveries), default=math.nan)
    print(f"slowest recovery: all work succeeds after {working:.1f} s, and status is healthy after {healthy:.1f} s")
    print("tablets:", dict(Counter(table for op in record.ok("tablets") for table, _ in op["rows"])))

    # A 55L01 is a prompt answer to a holder that overslept on purpose.
    renewals = [op for op in record.of("renew") if op.outcome != "55L01"]
    troubled = [(fault.start, recovery.end) for fault, recovery in zip(faults, recoveries[1:], strict=False)]
    calm = [op for op in renewals if not any(op.start < end and start < op.end for start, end in troubled)]
    print(f"renewals between faults: {latency(calm)}; at all times: {latency(renewals)}")

    found = defaultdict(list)
    for name, evidence in violations(record):
        found[name].append(evidence)
    for name, cases in found.items():
        print(f"VIOLATION {name}, {len(cases)} times:", *cases[:5], sep="\n    ")
    print(f"{len(record.ops)} operations;", "FAILED" if found else "every check passed")
    return not found
