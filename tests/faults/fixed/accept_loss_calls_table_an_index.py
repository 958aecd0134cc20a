"""A table in `public` has the name of an index in another schema, and loses three shards. `accept-loss` lists it as
an index, whose entries "are rebuilt from its table", and then gives up its rows, having named none.

With CONTROL=1 the index has another name.
"""

import asyncio
import glob
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss, is_asked_for

INDEX = "other" if os.environ.get("CONTROL") else "sales_by_day"


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE SCHEMA shop; CREATE TABLE shop.sales (day int)") == []
        assert await ask(c, 1, f"CREATE INDEX {INDEX} ON shop.sales (day)") == []
        assert (
            await ask(c, 1, "CREATE TABLE sales_by_day AS SELECT md5(g::text) FROM generate_series(1, 50000) g") == []
        )
        for file in glob.glob(f"{c.root}/node-*/segments/*-[012]-*"):
            if os.path.getsize(file) > 50_000:
                os.remove(file)
        cli("scrub", "--dir", c.dir(1))
        assert await is_asked_for(c, 1)
        print(said := accept_loss(c, 1))
        left = await ask(c, 1, "SELECT count(*) FROM sales_by_day")
        is_named = 'table "sales_by_day": ' in said.partition("--confirm")[0]
        return verdict("the list names the table's rows", f"named: {is_named}; left of 50000: {left}", is_named)


sys.exit(asyncio.run(main()))
