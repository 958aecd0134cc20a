"""A Leasegrid cluster and a PostgreSQL server for the tests, each on free ports in a temporary directory."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psycopg
import pytest

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("LEASEGRID", ROOT / "target/release/leasegrid")
# PostgreSQL's own programs are off the path. The newest are taken, unless PG_BIN names others.
INSTALLED = [*Path("/usr/lib/postgresql").glob("*/bin"), *Path("/opt/postgresql").glob("*/bin")]
PG_BIN = Path(os.environ.get("PG_BIN") or max(INSTALLED, key=lambda path: path.parent.name))


def run(*command, stderr=subprocess.PIPE, **options):
    """Runs a program that must succeed, and returns what it printed."""
    command = [str(part) for part in command]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=stderr, text=True, timeout=300, **options)
    assert done.returncode == 0, done.stdout + (done.stderr or "")
    return done.stdout


def free_ports():
    """The first of twenty. Each worker has its own, below those that nodes talk on."""
    own = 10_000 + 1000 * (int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:]) % 5)
    while True:
        first = random.randrange(own, own + 1000, 20)
        try:
            with ExitStack() as sockets:
                for port in range(first, first + 20):
                    sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
        except OSError:
            continue


class Cluster:
    def __init__(self, directory):
        self.dir = directory

    def command(self, name, *args, **options):
        # Linux shares the cores by session first, so other tests cannot starve these nodes.
        return run(PROGRAM, name, "--dir", self.dir, *args, start_new_session=name == "up", **options)

    @property
    def urls(self):
        return self.command("urls").split()

    def pid(self, index):
        status = subprocess.run([PROGRAM, "status", "--json", "--dir", self.dir], capture_output=True)
        return json.loads(status.stdout)["nodes"][index]["pid"]

    def kill(self, index):
        os.kill(self.pid(index), signal.SIGKILL)


@contextmanager
def new_cluster(**environment):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        try:
            cluster.command("up", "--detach", "--port", free_ports(), env=os.environ | environment)
            yield cluster
        finally:
            cluster.command("down")
        for log in Path(directory).glob("run/*.log"):
            assert "panicked at" not in log.read_text(), log.read_text()[-2000:]


@pytest.fixture(scope="session")
def cluster():
    with new_cluster() as cluster:
        yield cluster


@pytest.fixture
def own_cluster():
    """For a test that kills nodes, or needs an empty database."""
    with new_cluster() as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shrunk_cluster():
    """Its thresholds and batches are a few rows, and its tablets flush at every tick."""
    with new_cluster(LEASEGRID_TEST_SHRINK="1") as cluster:
        yield cluster


@pytest.fixture
def url(cluster, request):
    """Each test has its own node of the shared cluster."""
    return random.Random(request.node.name).choice(cluster.urls)


@pytest.fixture
def db(url):
    with psycopg.connect(url, autocommit=True) as connection:
        yield connection


@contextmanager
def new_postgres(more_settings=""):
    """Gives its URL."""
    with tempfile.TemporaryDirectory() as directory:
        # PostgreSQL refuses to run as root.
        as_user = {"user": "nobody"} if os.geteuid() == 0 else {}
        if as_user:
            shutil.chown(directory, "nobody")

        def program(name, *args):
            run(PG_BIN / name, "-D", f"{directory}/data", *args, cwd=directory, **as_user)

        port = free_ports()
        locale = "--locale=C", "--locale-provider=builtin", "--builtin-locale=C.UTF-8"
        program("initdb", "-U", "postgres", "-A", "trust", *locale, "-E", "UTF8", "--no-sync")
        settings = f"-p {port} -h 127.0.0.1 -k {directory} -c fsync=off -c jit=off -c timezone=UTC"
        program("pg_ctl", "-o", f"{settings} {more_settings}", "-l", f"{directory}/log", "-w", "start")
        try:
            yield f"postgresql://postgres@127.0.0.1:{port}/postgres"
        finally:
            program("pg_ctl", "-m", "immediate", "stop")


@pytest.fixture(scope="session")
def postgres_url():
    with new_postgres() as url:
        yield url


def pytest_configure(config):
    # For its own share of the cores, as in `Cluster.command`.
    if "PYTEST_XDIST_WORKER" in os.environ:
        os.setsid()
    config.addinivalue_line("markers", "long: run by the stage `archives` of scripts/check")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Shows the nodes' last warnings and the end of their logs beside a failure, since they are deleted afterwards."""
    report = yield
    for cluster in item.funcargs.values() if report.failed else ():
        if isinstance(cluster, Cluster):
            lines = [line for log in Path(cluster.dir).glob("run/*.log") for line in log.read_text().splitlines()]
            warnings = sorted(line for line in lines if re.search("WARN|ERROR|not renewed", line))
            report.sections.append(("node logs", "\n".join([*warnings[-20:], "...", *sorted(lines)[-10:]])))
    return report
