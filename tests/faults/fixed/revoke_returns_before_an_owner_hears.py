"""Two nodes are up, but have no way to each other. One runs a REVOKE. The other, as an owner, would serve a frozen node
by the old rights, so the REVOKE must wait until it has heard, or is declared down."""

import asyncio
import sys
from pathlib import Path

from firewall import cut, install
from lib import ask, cluster, verdict

SETUP = "CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE ann"


def times_down(c, node):
    return sum(log.read_text().count(f"node {node} is down") for log in Path(c.root).glob("node-*.log"))


async def attempt(c, kills):
    """Whether the REVOKE waited. Nothing if it had no cause to, since the owner could be reached or was declared down."""
    assert not (problems := c.wait_healthy(60)), problems
    assert await ask(c, 1, "GRANT SELECT ON t TO ann") == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    # The leader would declare a node down that it cannot reach itself.
    needed = {int(owner), c.status(1)["leader"]}
    deaf, gateway, near_deaf, *others = sorted(set(c.members) - needed, reverse=True)
    links = [(gateway, deaf), (gateway, near_deaf), *((deaf, node) for node in [*needed, *others])]

    def is_up():
        return (deaf, "up") in ((node["id"], node["state"]) for node in c.status(gateway)["nodes"])

    cut([*links, *((b, a) for a, b in links)])
    # The leader takes it for dead until they have found their detour.
    await asyncio.sleep(8)
    downs, was_up = times_down(c, deaf), is_up()
    revoke = asyncio.create_task(ask(c, gateway, "REVOKE SELECT ON t FROM ann", 60))
    async with asyncio.timeout(40):
        while await ask(c, gateway, "SELECT has_table_privilege('ann', 't', 'SELECT')") != [["f"]]:
            await asyncio.sleep(0.2)
    await asyncio.sleep(5)
    is_early = revoke.done()
    # While the links time out one by one, two detours may join into a way.
    is_apart = f"node {gateway} has no way to {deaf}," in str(c.status(gateway)["problems"])
    stayed_up = was_up and is_up() and times_down(c, deaf) == downs
    if kills and is_apart and stayed_up:
        c.kill(deaf)
    else:
        cut([])
    assert (answer := await revoke) == [], answer
    if is_apart and stayed_up:
        return "early" if is_early else "waited"
    print(f"this try shows nothing: {is_apart=}, {stayed_up=}")
    # Such a way would outlast the cut.
    c.kill(gateway)
    c.start(gateway)
    return None


async def main(c):
    assert await ask(c, 1, SETUP) == []
    got = []
    for _ in range(12):
        if len(got) < 2 and (outcome := await attempt(c, kills=bool(got))):
            got.append(outcome)
    return verdict(expected := ["waited"] * 2, got, got == expected)


install()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
