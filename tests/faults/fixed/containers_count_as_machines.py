"""With the image's environment and no machine's name, a node must not take its host name for one."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import BIN
from lib import PORT, verdict

IMAGE = Path(__file__).resolve().parents[3] / "dist/Containerfile"
lines = [line.split()[1:] for line in IMAGE.read_text().splitlines() if line.startswith("ENV ")]
env = dict(os.environ, **dict(word.split("=", 1) for line in lines for word in line))
with tempfile.TemporaryDirectory() as work:
    command = [BIN, "node", "--id", "1", "--dir", work, "--peers", f"1=127.0.0.1:{PORT},2=127.0.0.1:{PORT + 1}"]
    said = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60).stderr
sys.exit(verdict("it asks for LEASEGRID_MACHINE", said, "LEASEGRID_MACHINE" in said))
