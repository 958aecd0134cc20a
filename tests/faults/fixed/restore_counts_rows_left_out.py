"""A restore that leaves out rows with NULL in a NOT NULL column exits with 0, and its summary counts them as restored.
Only stderr tells. As in test_restore.py, the table gets its key in the manifest. The control has no NULL."""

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
        _, said = cli("restore", backup, "--url", c.url(1))
        expected = f"Restored {(await ask(c, 1, 'SELECT count(*) FROM hit'))[0][0]} rows"
        return verdict(expected, said, expected in said)


sys.exit(asyncio.run(main()))
