"""Tries a case for each seed, and shrinks the first that fails."""

import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache

import pytest

FIRST_SEED = int(os.environ.get("FIRST_SEED", 0))
SHRINKING_SECONDS = 60
FORK = multiprocessing.get_context("fork")


@dataclass
class Mismatch:
    # What was expected and what came, in brief. A shrunk case must fail in the same way.
    kind: tuple
    report: str
    # The part of the case that failed, if that is known.
    case: object = None


def seeds(count):
    return range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SEEDS", count)))


def shrink(case, mismatch, check, simpler):
    deadline = time.monotonic() + SHRINKING_SECONDS
    candidates = simpler(mismatch.case or case)
    while time.monotonic() < deadline and (candidate := next(candidates, None)):
        if (found := check(candidate)) and found.kind == mismatch.kind:
            mismatch, candidates = found, simpler(found.case or candidate)
    return mismatch


class Search:
    """`new_checker` is called once in each process. Its `check` gives a Mismatch or None, and it keeps `counts`."""

    # Forked processes find it here, since it cannot be sent to them.
    running = None

    def __init__(self, make, new_checker, simpler):
        self.make, self.checker, self.simpler, self.has_failed = make, cache(new_checker), simpler, FORK.Event()

    def run(self, seeds, at_once):
        """Returns the sum of the counts."""
        Search.running = self
        with ProcessPoolExecutor(min(at_once, 2 * os.cpu_count()), FORK) as pool:
            results = list(pool.map(try_seed, seeds))
        if failures := [failure for failure, _ in results if failure]:
            pytest.fail(failures[0], pytrace=False)
        counts = sum((counts for _, counts in results), Counter())
        print(f"\n{seeds}: {dict(counts.most_common())}")
        return counts


def try_seed(seed):
    search = Search.running
    if search.has_failed.is_set():
        return None, Counter()
    case, checker = search.make(seed), search.checker()
    checker.counts.clear()
    if not (mismatch := checker.check(case)):
        return None, Counter(checker.counts)
    search.has_failed.set()
    report = shrink(case, mismatch, checker.check, search.simpler).report
    return f"{report}\n\nTo repeat it: FIRST_SEED={seed} SEEDS=1 scripts/fresh-seeds", None
