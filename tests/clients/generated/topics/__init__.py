"""Each topic makes a Scenario. A new SQL feature joins one of them, or gets its own here."""

import random
from dataclasses import replace

from . import branches, joins, lookups, values, volatile, writes

# Seeds take these in turn. One that is listed twice gets twice as many.
TOPICS = [branches, lookups, values, branches, values, volatile, writes, joins]


def scenario(seed):
    """A topic is also told its round, by which it varies its tables."""
    round, place = divmod(seed, len(TOPICS))
    topic = TOPICS[place]
    return replace(topic.scenario(random.Random(seed), round), topic=topic.__name__.rpartition(".")[2])
