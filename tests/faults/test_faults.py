"""Runs each script on a fresh cluster, in a network of its own. Those in `open/` are expected to fail."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("LEASEGRID", HERE.parents[1] / "target/release/leasegrid")).resolve()
PATIENCE = 600
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# Not strict, since some of these bugs show only in some runs.
OPEN = pytest.mark.xfail(reason="a known issue", strict=False)


def scripts(folder, *marks):
    return [pytest.param(path, id=f"{folder}/{path.stem}", marks=marks) for path in sorted(HERE.glob(f"{folder}/*.py"))]


@pytest.mark.parametrize("script", scripts("fixed") + scripts("long") + scripts("open", OPEN))
def test_fault(script):
    with tempfile.TemporaryDirectory() as work:
        env = dict(os.environ, LEASEGRID=PROGRAM, TMPDIR=work, PYTHONPATH=HERE / "lib", PYTHONDONTWRITEBYTECODE="1")
        command = [*OWN_NETWORK, sys.executable, script]
        process = subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            assert process.wait(PATIENCE) == 0
        finally:
            # The group has any node that the script left behind.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
