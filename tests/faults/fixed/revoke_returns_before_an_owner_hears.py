"""Two nodes are up, but have no way to each other. One runs a REVOKE. The other, as an owner, would serve a frozen node
by the old rights, so the REVOKE must wait until it has heard, or is declared down."""

import asyncio
import sys

from firewall import cut, install
from lib import ask, cluster, verdict

SETUP = "CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE ann; GRANT SELECT, UPDATE ON t TO ann"


async def main(c):
    assert await ask(c, 1, SETUP) == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    # The leader would declare a node down that it cannot reach itself.
    needed = {int(owner), c.status(1)["leader"]}
    deaf, gateway, near_deaf, *others = sorted(set(c.members) - needed, reverse=True)
    near_gateway = [*needed, *others]
    links = [(gateway, deaf), (gateway, near_deaf), *((deaf, node) for node in near_gateway)]
    got = []
    for privilege, end in ("SELECT", lambda: cut([])), ("UPDATE", lambda: c.kill(deaf)):
        assert not (problems := c.wait_healthy(60)), problems
        cut([*links, *((b, a) for a, b in links)])
        # The leader takes it for dead until they have found their detour.
        await asyncio.sleep(8)
        revoke = asyncio.create_task(ask(c, gateway, f"REVOKE {privilege} ON t FROM ann", 60))
        async with asyncio.timeout(40):
            while await ask(c, gateway, f"SELECT has_table_privilege('ann', 't', '{privilege}')") != [["f"]]:
                await asyncio.sleep(0.2)
        await asyncio.sleep(5)
        state = next(node["state"] for node in c.status(gateway)["nodes"] if node["id"] == deaf)
        outcome = state, revoke.done()
        end()
        got.append((*outcome, await revoke))
    return verdict(expected := [("up", False, [])] * 2, got, got == expected)


install()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
