"""In the simulator, a node must not be removed while a tablet still has shards on it. The control runs the next seed.
It needs `lg-sim` beside the program, and a seed replays only on the same code."""

import os
import subprocess
import sys
from pathlib import Path

from cluster import BIN
from lib import verdict

SEED = "85732" if os.environ.get("CONTROL") == "1" else "85731"

run = subprocess.run([Path(BIN).with_name("lg-sim"), "seed", SEED], capture_output=True, text=True)
sys.exit(verdict("no check fails", (run.stdout + run.stderr).strip(), run.returncode == 0))
