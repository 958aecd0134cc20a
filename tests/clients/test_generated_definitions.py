"""Seeded definitions, grants and statements of several roles do what they do in PostgreSQL, and outlast both kinds of
backup. See docs/generated-tests.md."""

import os
import re
from collections import Counter

from conftest import new_cluster
from generated.definitions.author import DIFFERENCES, Author
from generated.definitions.forms import PUBLICATIONS
from generated.definitions.site import Site
from generated.definitions.survey import CATALOG, ORPHANS, SPELLINGS, statements_from, survey
from generated.search import Mismatch, Search, seeds
from test_archive import ANY_TOKENS, Archive

UNSUPPORTED = "0A000"
# Leasegrid is stricter in these. PostgreSQL is given a statement that fails in their place.
REFUSALS = re.compile(
    f".* {UNSUPPORTED} |CREATE .*(VIEW|NO DATA).* permission denied for relation|.* cannot be tied to the permanent"
    "|(.* OWNER TO|.* ALL TABLES) .* must be owner|.*[0-9]::.* value for domain"
)


def scripts(postgres_url, seed, *lengths):
    with Site([postgres_url], seed).meanwhile() as site:
        return list(map(Author(site, seed, PUBLICATIONS if seed % 6 == 5 else None).write, lengths))


def difference(step, own, other):
    def unlike(one, other):
        return f"{one.state} {one.said.strip()} {[row for row in one.rows if row not in other.rows] or ''}"

    return f"{step}\n  got:      {unlike(own, other)}\n  expected: {unlike(other, own)}"


class Comparison:
    def __init__(self, postgres_url, urls):
        self.sites, self.counts = [Site(own, f"p{os.getpid()}") for own in (urls, [postgres_url])], Counter()

    def check(self, steps):
        ours, theirs = self.sites
        with ours.meanwhile(), theirs.meanwhile():
            for at, step in enumerate(steps):
                if found := self.compare(step, steps[:at]):
                    found.case = steps[: at + 1]
                    return found if found.kind else None
            ours.leave(), theirs.leave()
            return next(filter(None, (self.compare(step, steps) for step in survey(theirs))), None)

    def compare(self, step, before):
        own = self.sites[0].answer(step)
        is_refused = REFUSALS.match(f"{step.sql} {own.state} {own.said}")
        other = self.sites[1].answer(step._replace(sql="SELECT 1 / 0") if is_refused else step)
        self.counts[own.state or "done"] += 1
        # A statement may have several faults, and either may be found first.
        if (bool(own.state), own.rows) != (bool(other.state), other.rows) or own.state[:2] in ("XX", "40", "58"):
            report = "\n".join([*map(str, before), difference(step, own, other)])
            # After a refusal a step may meet a difference that its author did not, and the script ends there.
            is_known = DIFFERENCES.match(f"{step.sql} {other.state} {other.said}")
            return Mismatch(() if is_known else (step.sql, own.state, other.state), report)


def simpler(steps):
    for size in (64, 16, 4, 1):
        for start in reversed(range(0, len(steps), size) if size < len(steps) else ()):
            yield steps[:start] + steps[start + size :]


def test_definitions_do_what_they_do_in_postgresql(own_cluster, postgres_url):
    urls = own_cluster.urls
    search = Search(lambda seed: scripts(postgres_url, seed, 150)[0], lambda: Comparison(postgres_url, urls), simpler)
    # Definitions take turns anyway, and a block that passes another with a REVOKE can deadlock with it.
    counts = search.run(seeds(6), at_once=1)
    assert counts["done"] > counts.total() / 2 and counts[UNSUPPORTED] < counts.total() / 20 < counts["42501"]


def test_definitions_outlast_backups(own_cluster, postgres_url, tmp_path):
    def begin(seed):
        site, (first, sequels[seed]) = Site(own_cluster.urls, seed), scripts(postgres_url, seed, 150, 35)
        site.create()
        for step in first:
            site.answer(step)
        site.leave()

    def finish(cluster, seed):
        """What it holds, what further statements do, and what they leave."""
        site = Site(cluster.urls, seed)
        steps = survey(site, CATALOG + SPELLINGS) + statements_from(site, ORPHANS) + sequels[seed]
        answers = [(step, site.answer(step)) for step in steps]
        site.leave()
        answers += [(step, site.answer(step)) for step in survey(site)]
        site.drop()
        return answers

    def assert_restored(kind):
        for seed, original in expected.items():
            for (step, got), (_, wanted) in zip(finish(other, seed), original, strict=True):
                assert got == wanted, f"seed {seed}, {kind}: {difference(step, got, wanted)}"

    sequels, all_seeds = {}, sorted({*seeds(2), seeds(6)[-1]})
    with new_cluster() as other:
        for batch in (all_seeds[at : at + 4] for at in range(0, len(all_seeds), 4)):
            portable, archive = tmp_path / f"backup-{batch[0]}", Archive(tmp_path / f"archive-{batch[0]}")
            print(f"To repeat it: FIRST_SEED={batch[0]} SEEDS={len(batch)} scripts/fresh-seeds -k outlast")
            for seed in batch:
                begin(seed)
            own_cluster.command("backup", portable)
            archive("backup", cluster=own_cluster)
            expected = {seed: finish(own_cluster, seed) for seed in batch}
            other.command("restore", portable, ANY_TOKENS)
            assert_restored("portable")
            archive("restore", ANY_TOKENS, cluster=other)
            assert_restored("archive")
