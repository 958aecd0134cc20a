"""Runs each script: on a shared cluster if it asks for one, and otherwise in a process and network of its own."""

import contextlib
import os
import re
import runpy
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
PATIENCE = 600
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# Not strict, since some of these bugs show only in some runs.
OPEN = pytest.mark.xfail(reason="a known issue", strict=False)

# The library reads these as it is imported. Workers share a network, so each has its own ports.
os.environ["LEASEGRID"] = str(Path(os.environ.get("LEASEGRID", HERE.parents[1] / "target/release/leasegrid")).resolve())
os.environ["PORT"] = str(11800 + 200 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:]))
sys.path.insert(0, str(HERE / "lib"))
import shared  # noqa: E402


def shared_with(script):
    """The settings of the shared cluster that it asks for, if any."""
    return re.findall(r"shared_cluster\(([^)]*)\)", script.read_text())


def demands(script):
    """A script that fills the machine says that it needs an idle one."""
    return [pytest.mark.overload] if re.search(r"idle\s+machine", script.read_text()) else []


def scripts(folder, *marks):
    """Those that share a cluster are next to each other. The commonest settings have the quickest scripts and come
    last, so that all workers end together."""
    settings = {path: tuple(shared_with(path)) for path in HERE.glob(f"{folder}/*.py")}
    users = Counter(filter(None, settings.values()))
    paths = sorted(settings, key=lambda path: (users[settings[path]], settings[path], path))
    return [pytest.param(path, id=f"{folder}/{path.stem}", marks=[*marks, *demands(path)]) for path in paths]


@pytest.mark.parametrize("script", scripts("fixed") + scripts("long") + scripts("open", OPEN))
def test_fault(script):
    missing = set(re.findall(r'environ\["(LEASEGRID_(?:OLD|V\d+))"\]', script.read_text())) - set(os.environ)
    if missing and script.parent.name == "open":
        pytest.skip(f"needs an earlier release's program in {', '.join(sorted(missing))}")
    assert (run_here if shared_with(script) else run_apart)(script) == 0


def run_here(script):
    signal.signal(signal.SIGALRM, lambda *_: pytest.fail(f"still running after {PATIENCE} s"))
    signal.alarm(PATIENCE)
    status = "no exit status"
    try:
        runpy.run_path(str(script), run_name="__main__")
    except SystemExit as ended:
        status = ended.code
    finally:
        signal.alarm(0)
        # A failure may have left the cluster in any state.
        (shared.reset if status == 0 else shared.discard)()
    return status


def run_apart(script):
    shared.discard()
    with tempfile.TemporaryDirectory() as work:
        env = dict(os.environ, TMPDIR=work, PYTHONPATH=HERE / "lib", PYTHONDONTWRITEBYTECODE="1")
        command = [*OWN_NETWORK, sys.executable, script]
        process = subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            return process.wait(PATIENCE)
        finally:
            # The group has any node that the script left behind.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
