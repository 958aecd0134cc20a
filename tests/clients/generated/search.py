"""Tries a case for each seed, and shrinks the first that fails."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

FIRST_SEED = int(os.environ.get("FIRST_SEED", 0))
SHRINKING_SECONDS = 60


@dataclass
class Mismatch:
    # What was expected and what came, in brief. A shrunk case must fail in the same way.
    kind: tuple
    report: str


def seeds(count):
    return range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SEEDS", count)))


def shrink(case, mismatch, check, simpler):
    deadline = time.monotonic() + SHRINKING_SECONDS
    candidates = simpler(case)
    while time.monotonic() < deadline and (candidate := next(candidates, None)):
        if (found := check(candidate)) and found.kind == mismatch.kind:
            mismatch, candidates = found, simpler(candidate)
    return mismatch


def search(seeds, make, checkers, simpler):
    """Each checker has a thread. Its `check` gives a Mismatch or None. Returns the sum of their `counts`."""
    remaining, failures = iter(seeds), []

    def work(checker):
        while not failures and (seed := next(remaining, None)) is not None:
            case = make(seed)
            if mismatch := checker.check(case):
                failures.append((seed, case, mismatch, checker))

    with ThreadPoolExecutor(len(checkers)) as pool:
        list(pool.map(work, checkers))
    if failures:
        seed, case, mismatch, checker = min(failures, key=lambda failure: failure[0])
        report = shrink(case, mismatch, checker.check, simpler).report
        pytest.fail(f"{report}\n\nTo repeat it: FIRST_SEED={seed} SEEDS=1 scripts/fresh-seeds", pytrace=False)
    counts = sum((checker.counts for checker in checkers), Counter())
    print(f"{seeds}: {dict(counts.most_common())}")
    return counts
