"""Running `accept-loss` as an operator would."""

import asyncio
import re
import time

from cluster import Cluster, cli


def accept_loss(c: Cluster, node: int) -> str:
    """All that it says, when each of its questions is answered with yes."""
    said = ""
    confirm: list[str] = []
    for _ in range(5):
        status, out = cli("accept-loss", "--dir", c.dir(node), *confirm, timeout=40)
        said += out
        if status == 0:
            break
        confirm = [word for code in re.findall(r"--confirm (\w+)", out) for word in ("--confirm", code)]
    return said


async def is_asked_for(c: Cluster, node: int) -> bool:
    """Whether `status` comes to name `accept-loss` before it is healthy, and within 30 s."""
    end = time.monotonic() + 30
    while not (status := c.status(node))["healthy"] and time.monotonic() < end:
        if "accept-loss" in str(status["problems"]):
            return True
        await asyncio.sleep(0.5)
    return False
