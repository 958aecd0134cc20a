"""A table of 0.1.0 has a check and an index of one name, as PostgreSQL allows. Its backup must restore with both."""

import asyncio
import os
import subprocess
import sys

from cluster import Cluster, cli
from lib import PORT, ask, cluster, verdict

OLD = os.environ["LEASEGRID_OLD"]
MADE = [
    "CREATE TABLE t (k int PRIMARY KEY, n int)",
    "CREATE UNIQUE INDEX twin ON t (n)",
    "ALTER TABLE t ADD CONSTRAINT twin CHECK (n > 0)",
]


class OldCluster(Cluster):
    def start(self, i):
        peers = ",".join(f"{m}=127.0.0.1:{self.port + self.step + m}" for m in self.members)
        command = (
            f"node --id {i} --machine m{i} --dir {self.dir(i)} --secrets {self.secrets} --peers {peers} --threads 1"
        )
        command += f" --sql-addr 127.0.0.1:{self.port + i} --http-addr 127.0.0.1:{self.port + 2 * self.step + i}"
        self.procs[i] = subprocess.Popen([OLD, *command.split()], stderr=subprocess.DEVNULL)


async def main():
    with cluster("--row-cache-mib 16 --threads 1", 6) as new:
        old = OldCluster(f"{new.root}/old", PORT + 10, nodes=6)
        try:
            for sql in *MADE, "INSERT INTO t VALUES (1, 1)":
                assert (said := await ask(old, 1, sql)) == [], said
            subprocess.run([OLD, "backup", f"{new.root}/backup", "--url", old.url(1)], check=True)
        finally:
            old.stop()
        code, said = cli("restore", "--trust-dates", f"{new.root}/backup", "--url", new.url(1))
        errors = [str(await ask(new, 1, f"INSERT INTO t VALUES (2, {n})"))[6:11] for n in (0, 1)]
        return verdict("a restore with both rules", (said, errors), code == 0 and errors == ["23514", "23505"])


sys.exit(asyncio.run(main()))
