"""Checks the lease workload: the order of each row's marks, and the times at which leases were granted and honoured."""

import bisect
import itertools
import math
import zlib
from collections import Counter, defaultdict

from record import Op, Record, Violations, check_saved

LINGER = 30  # seconds for which a revocation that failed may still take effect


def check(record: Record) -> Violations:
    by_key = defaultdict(list)
    for op in record.of("append", "read"):
        by_key[op["key"]].append(op)
    for key, text in record.final("chains") + record.final("tide"):
        yield from check_row(text, by_key.pop(key, []))
    if by_key:
        yield "lost-write", f"rows {list(by_key)} are gone"
    for op in record.ok("revive"):
        yield "released-lease-honoured", str(op)
    yield from check_grants(record)


def check_row(text: str, ops: list[Op]) -> Violations:
    marks = text.split(",")[:-1]
    times = Counter(marks)
    appends = {op["mark"]: op for op in ops if op.kind == "append"}
    for op in appends.values():
        yield from check_saved(op, times[op["mark"]])
    if strays := times.keys() - appends.keys():
        yield "invented-data", f"nobody appended {strays} to this row"
        return

    places, length, checksum = {(0, 0): 0}, 0, 0
    for count, mark in enumerate(marks, 1):
        length, checksum = length + len(mark) + 1, zlib.crc32(f"{mark},".encode(), checksum)
        places[length, checksum] = count
    saved = [appends[mark] for mark in marks]
    reads = []
    for op in ops:
        if op.kind == "read" and op.ok:
            if (op["place"][0], op["place"][1]) in places:
                reads.append((op, places[op["place"][0], op["place"][1]]))
            else:
                yield "read-of-unsaved", str(op)
    for index, op in enumerate(saved):
        if "after" in op.data and places.get((op["after"][0], op["after"][1])) != index:
            yield "doubled-grant", f"the row changed between FOR UPDATE and the write of {op}"
    yield from check_writers(saved)
    yield from check_readers(saved, reads)
    yield from check_exclusion(saved, reads)


def check_writers(saved: list[Op]) -> Violations:
    for before, after in itertools.pairwise(op for op in saved if op["token"]):
        if after["token"] < before["token"]:
            yield "stale-write", f"{after} was saved after {before}"
    for op in saved:
        if op.data.get("superseded"):
            yield "stale-write", f"{op} was saved after another lease_use had taken over"
        if op.data.get("shared"):
            yield "write-under-shared", str(op)


def check_readers(saved: list[Op], reads: list[tuple[Op, int]]) -> Violations:
    """Each read comes with the number of marks that it saw; the others must all be later than it."""
    first_ack, lowest_token = [math.inf], [math.inf]
    for op in reversed(saved):
        first_ack.append(min(first_ack[-1], op.end if op.ok else math.inf))
        lowest_token.append(min(lowest_token[-1], op["token"] or math.inf))
    for op, seen in reads:
        missed = len(saved) - seen
        if first_ack[missed] < op.start:
            yield "stale-read", f"{op} missed a write acknowledged at {first_ack[missed]:.3f}"
        if op["token"] and lowest_token[missed] < op["token"]:
            yield "leased-read-behind", f"{op} missed a write under token {lowest_token[missed]}"


def check_exclusion(saved: list[Op], reads: list[tuple[Op, int]]) -> Violations:
    """Between the first and last state of the row that one lease saw or made, nobody else wrote."""
    touched = defaultdict(list)
    for index, op in enumerate(saved):
        touched[op["token"]].append(index)
    for op, seen in reads:
        touched[op["token"]].append(seen)
    touched.pop(None, None)
    for token, indexes in touched.items():
        for op in saved[min(indexes) : max(indexes)]:
            if op["token"] != token:
                yield "doubled-grant", f"{op} was saved while lease {token} held the row"


def check_grants(record: Record) -> Violations:
    grants = record.ok("acquire")
    honoured = {op["token"]: op for op in grants}  # the last request that each lease's owner accepted
    term = {op["token"]: op["ttl"] for op in grants}
    owed = {op["token"]: op.start + op["ttl"] for op in grants}  # the lease must last until then
    released = {op["token"]: op.start for op in record.of("release")}
    revocable, revoked = revocations(record)
    for op in sorted(record.of("renew", "read", "append"), key=lambda op: op.start):
        token = op["token"]
        if token and op.ok:
            honoured[token] = op
            if revoked[token] < (op.commit_sent or op.start):
                yield "revoked-lease-honoured", f"{op} came after a revocation that ended at {revoked[token]:.3f}"
            if op.kind == "renew":
                owed[token] = op.start + term[token]
        elif token and op.outcome == "55L01" and not op.data.get("contested"):
            if op.end < min(owed[token], revocable[token]):
                yield "lease-ended-early", f"{op} had a term until {owed[token]:.3f}"

    by_key = defaultdict(list)
    for op in grants:
        for key in op["keys"]:
            by_key[key].append(op)
    for leases in by_key.values():
        leases.sort(key=lambda op: op["token"])
        yield from check_tokens(leases)
        exclusive = [index for index, op in enumerate(leases) if op["mode"] == "exclusive"]
        first_later = suffix_earliest(leases)
        first_exclusive = suffix_earliest([leases[index] for index in exclusive])
        for index, lease in enumerate(leases):
            shared = lease["mode"] == "shared"
            rival = first_exclusive[bisect.bisect(exclusive, index)] if shared else first_later[index + 1]
            token = lease["token"]
            last = honoured[token]
            if rival and rival.end < (last.commit_sent or last.start):
                yield "doubled-grant", f"{last} succeeded after the grant of {rival}"
            elif rival and rival.end < min(owed[token], revocable[token], released.get(token, math.inf)):
                yield "doubled-grant", f"{rival} was granted within the term of {lease}"


def revocations(record: Record) -> tuple[dict[int, float], dict[int, float]]:
    """For each token, from when a revocation may have ended its lease, and from when one must have."""
    by_key = defaultdict(list)
    for op in record.of("revoke"):
        for key in op["keys"]:
            by_key[key].append(op)
    may, must = {}, {}
    for lease in record.ok("acquire"):
        token, rivals = lease["token"], [op for key in lease["keys"] for op in by_key[key]]
        may[token] = min((op.start for op in rivals if op.end + LINGER * (not op.ok) > lease.start), default=math.inf)
        must[token] = min((op.end for op in rivals if op.ok and op.start > lease.end), default=math.inf)
    return may, must


def check_tokens(leases: list[Op]) -> Violations:
    """`leases` are one key's, in order of token."""
    earliest = suffix_earliest(leases)
    for index, lease in enumerate(leases):
        higher = earliest[index + 1]
        if lease["token"] <= 0 or (index and lease["token"] == leases[index - 1]["token"]):
            yield "token-order", f"{lease} has a token that is used twice or not positive"
        if higher and higher.end < lease.start:
            yield "token-order", f"{lease} began after {higher}"


def suffix_earliest(ops: list[Op]) -> list[Op | None]:
    """For each index, the operation from there on that ended first."""
    earliest: list[Op | None] = [None]
    for op in reversed(ops):
        best = earliest[-1]
        earliest.append(best if best and best.end < op.end else op)
    return earliest[::-1]
