"""In the simulator, a node must not be removed while a tablet still has shards on it. The control runs the next seed.
It needs `lg-sim` beside the program. This seed showed the bug in 0.3.0; `lg-tablet`'s removal tests do so in any build."""

import os
import subprocess
import sys
from pathlib import Path

from cluster import BIN
from lib import verdict

SEED = "85732" if os.environ.get("CONTROL") == "1" else "85731"

run = subprocess.run([Path(BIN).with_name("lg-sim"), "seed", SEED], capture_output=True, text=True)
sys.exit(verdict("no check fails", (run.stdout + run.stderr).strip(), run.returncode == 0))
