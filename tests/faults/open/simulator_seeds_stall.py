"""In the simulator, every client and every removal must finish once the faults have ended. About one seed in a thousand stalls.
Seeds shift with each build, so this runs many, for about half a core-hour. It needs `lg-sim` beside the program."""

import resource
import subprocess
import sys
from pathlib import Path

from cluster import BIN
from lib import verdict

# A seed that runs away must not take the machine with it.
resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, 8 << 30))
run = subprocess.run([Path(BIN).with_name("lg-sim"), "run", "--count", "4000"], capture_output=True, text=True)
sys.exit(verdict("no check fails", (run.stdout + run.stderr).strip(), run.returncode == 0))
