"""Runs every check on a record, and prints the figures and the violations."""

import itertools
import math
from collections import Counter, defaultdict

import check_archive
import check_badges
import check_berths
import check_cargo
import check_cells
import check_chains
import check_kin
import check_ledger
import check_listeners
import check_loads
import check_members
import check_mirrors
import check_names
import check_orders
import check_parcels
import check_rules
import check_service
import check_tide
import check_triggers
import check_twins
import check_yard
import links
from feeder import key_at
from record import Op, Record, Violations

FINAL_TABLES = {"chains", "entries", "names", "tide"}


def violations(record: Record) -> Violations:
    yield from check_service.check(record)
    yield from check_cargo.check(record)
    yield from check_loads.check(record)
    yield from check_archive.check(record)
    yield from check_parcels.check(record)
    yield from check_rules.check(record)
    yield from check_orders.check(record)
    yield from check_berths.check(record)
    yield from check_twins.check(record)
    yield from check_kin.check(record)
    yield from check_yard.check(record)
    yield from check_badges.check(record)
    yield from check_cells.check(record)
    yield from check_triggers.check(record)
    yield from check_mirrors.check(record)
    yield from check_members.check(record)
    yield from links.check(record)
    if {op["table"] for op in record.ok("final")} != FINAL_TABLES:
        yield "no-progress", "the final state could not be read, so most checks did not run"
        return
    for checker in (check_chains, check_ledger, check_listeners, check_names, check_tide):
        yield from checker.check(record)


def latency(ops: list[Op]) -> str:
    return f"p50 {links.milliseconds(ops, 50):.1f} ms, p99 {links.milliseconds(ops, 99):.1f} ms, of {len(ops)}"


def print_reach(record: Record) -> None:
    """Says whether the heavier mixes reached the paths that they are for."""
    if acks := Counter(int(ack) for op in record.of("feed") for ack in op["acks"]):
        fast = sum(count > 2000 for count in acks.values())
        print(f"inserts: {acks.total()}, at most {max(acks.values())} a second, and over 2,000 in {fast} seconds")
    if surveys := [(op, {int(start) for start in op["starts"] if start}) for op in record.ok("survey")]:
        ahead = {start for op, starts in surveys for start in starts if start > key_at(op.end)}
        cuts = set().union(*(starts for _, starts in surveys))
        merged = set().union(*(before - after for (_, before), (_, after) in itertools.pairwise(surveys)))
        print(f"tide: {len(cuts)} cuts seen, {len(ahead)} of them ahead of the keys; {len(merged)} undone by merges")
    if large := Counter(op.outcome for op in record.of("load") if op["size"] > 100_000):
        print("loads of over 100,000 rows:", dict(large))
    if meters := record.ok("meter"):
        owners = [dict(op["owners"]) for op in meters]
        moves = sum(a.get(start, owner) != owner for a, b in itertools.pairwise(owners) for start, owner in b.items())
        counted: Counter[str] = Counter()
        for node in {op.node for op in meters}:
            counts = [Counter(op["counts"]) for op in meters if op.node == node and op["counts"]]
            counted += sum((after - before for before, after in itertools.pairwise(counts)), Counter())
        print(f"archive: {moves} changes of owner seen; the nodes counted at least {dict(counted)}")
    if changes := Counter(op["change"] for op in record.ok("remodel") if op.commit_sent):
        print("changes of definition:", dict(changes))
    if hearings := record.of("hear"):
        print(f"notifications heard: {sum(len(op['heard']) for op in hearings)}")
    if retired := record.of("retired"):
        print("removed nodes:", [op.node for op in retired])
    if revokes := record.ok("revoke"):
        print(f"revocations that found a lease: {sum(op['found'] for op in revokes)}")
    if samples := [shares for _, _, shares in links.samples(record)]:
        mean, full = sum(map(sum, samples)) / sum(map(len, samples)), sum(max(s) >= links.FULL for s in samples)
        print(f"links: {mean:.0%} used on average, and one was full in {full} of {len(samples)} samples")
        busiest = sum(map(max, samples)) / len(samples)
        crowded = sum(sum(shares) / len(shares) >= links.FULL for shares in samples)
        print(f"the busiest was {busiest:.0%} used on average, and their mean was full in {crowded} samples")
        print("renewals meanwhile:", latency(links.saturated_renewals(record)))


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
    troubled = [(f.start, min((op.end for op in recoveries if op.end > f.end), default=math.inf)) for f in faults]
    calm = [op for op in renewals if not any(op.start < end and start < op.end for start, end in troubled)]
    print(f"renewals between faults: {latency(calm)}; at all times: {latency(renewals)}")

    print_reach(record)

    found = defaultdict(list)
    for name, evidence in violations(record):
        found[name].append(evidence)
    for name, cases in found.items():
        print(f"VIOLATION {name}, {len(cases)} times:", *cases[:5], sep="\n    ")
    print(f"{len(record.ops)} operations;", "FAILED" if found else "every check passed")
    return not found
