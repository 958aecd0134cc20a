"""Each row and each array doubles the escapes of the text inside it, so a SELECT of 300 bytes can have a text of any
size. It must fail within the budget. The node is killed here if it passes 1,200 MiB."""

import asyncio
import os
import sys

from lib import ask, cluster, memory, verdict

CAP = 1200


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        # Both have 36 levels, so both texts would have 2^36 bytes.
        opening, closing = ("row(row(", "))") if os.environ.get("CONTROL") else ("array[row(", ")]")
        value = opening * 18 + "'\"'" + closing * 18
        task, peak = asyncio.create_task(ask(c, 1, f"SET statement_timeout = '1s'; SELECT {value}", 25)), 0
        while not task.done() and peak < CAP:
            await asyncio.wait([task], timeout=0.05)
            peak = max(peak, *memory(c).values())
        got = task.result() if task.done() else "no answer, and still growing"
        c.kill(1)
        ok = peak < CAP and str(got).startswith(("ERROR 53200", "ERROR 54", "ERROR 57014"))
        return verdict(f"an error, and every node under {CAP} MiB", f"{str(got)[:80]}; {peak} MiB", ok)


sys.exit(asyncio.run(main()))
