"""A new ext4 volume has `lost+found`, which only root may read. Another user's backups must take it for empty.

The control has no such directory. (Run it as root.)"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile

from cluster import BIN
from lib import ask, cluster, verdict

NOBODY = 65534
# Only root may enter the one that the runner gives.
tempfile.tempdir = "/tmp"

with cluster("--memory-mib 256 --row-cache-mib 8") as c, tempfile.TemporaryDirectory() as root:
    assert asyncio.run(ask(c, 1, "CREATE TABLE t AS SELECT 1 AS k")) == []
    os.chmod(root, 0o755)
    program, errors = shutil.copy(BIN, root), []
    for i in c.members:
        command = c.procs[i].args
        c.kill(i)
        subprocess.run(["chown", "-R", str(NOBODY), c.secrets, c.dir(i)], check=True)
        os.chown(c.root, NOBODY, NOBODY)
        c.spawn(i, ["setpriv", f"--reuid={NOBODY}", program, *command[1:]])
    assert not (problems := c.wait_healthy(60)), problems
    for command in ["backup"], ["archive", "backup"]:
        os.chown(volume := tempfile.mkdtemp(dir=root), NOBODY, NOBODY)
        if not os.environ.get("CONTROL"):
            os.mkdir(f"{volume}/lost+found", 0o700)
        errors.append(subprocess.run([program, *command, volume, "--url", c.url(1)], user=NOBODY).returncode)
sys.exit(verdict([0, 0], errors, errors == [0, 0]))
