"""A restore that leaves out damaged rows, here one with NULL in its key, does not exit with 0. The table gets its key
in the manifest. The control has no NULL."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

from cluster import cli
from lib import ask, cluster, verdict

BLANKED = 0 if os.environ.get("CONTROL") == "1" else 2


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        backup = Path(c.root, "backup")
        await ask(c, 1, f"CREATE TABLE hit AS SELECT nullif(g, {BLANKED}) AS id FROM generate_series(1, 3) g")
        assert cli("backup", backup, "--url", c.url(1))[0] == 0
        await ask(c, 1, "DROP TABLE hit")
        manifest = backup / "manifest.json"
        manifest.write_text(manifest.read_text().replace("hit (id integer)", "hit (id integer PRIMARY KEY)"))
        sums = subprocess.check_output(["sha256sum", "manifest.json", "hit/00000.parquet"], cwd=backup)
        (backup / "SHA256SUMS").write_bytes(sums)
        code, said = cli("restore", backup, "--url", c.url(1))
        print(said)
        [[rows]] = await ask(c, 1, "SELECT count(*) FROM hit")
        got = f"exit code {code}, with {rows} rows"
        return verdict("exit code 0 only with all 3 rows", got, (code == 0) == (rows == "3"))


sys.exit(asyncio.run(main()))
