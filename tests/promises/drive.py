"""One run: loads the tables, runs the clients through one fault after another, and reads what is left."""

import contextlib
import functools
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Iterator

import cargo
import chains
import ledger
import links
import loads
import mirrors
import names
import roles
import tide
from client import Client
from cluster import Cluster, Lab
from mixes import SUPERUSERS, Mix, Workload
from record import Op
from upheavals import Upheavals

PATIENCE = 90  # seconds to recover from a fault; the documented waits are 20 s each
THINK = 0.01


def work(workload: Workload, client: Client, stop: threading.Event) -> None:
    try:
        for _ in workload(client):
            client.roam()
            if stop.wait(THINK):
                break
    except Exception:  # such as a missing row, where the workload needs exactly one
        client.record.begin("crash", client.node).finish("ok", traceback.format_exc())
    client.close()


def recover(cluster: Cluster, mix: Mix) -> bool:
    """Waits until the cluster is healthy, and every kind of work has succeeded afresh."""
    record = cluster.record
    mark, op = len(record.ops), record.begin("recovery")
    while True:
        status = cluster.status()
        idle = set(mix.work) - {done.kind for done in record.ops[mark:] if done.ok}
        if not idle:
            op.data.setdefault("working_after", time.monotonic() - op.start)
        if status.returncode:
            op.data["last_trouble"] = status.stdout[:300]
        elif not idle:
            op.finish("ok")
            return True
        if time.monotonic() > op.start + PATIENCE:
            op.finish("stuck", f"no success of {idle}; {status.stdout}{status.stderr}")
            return False
        time.sleep(0.3)


def read_final_state(client: Client) -> Iterator[None]:
    """On a quiet, healthy cluster. An error that asks for a retry gets one."""
    unsure = [op["xid"] for op in client.record.of("transfer") if "xid" in op.data and not op.ok]
    asked = [op["xid"] for op in client.record.of("status")]
    for xid in {*unsure, *asked[::10]}:
        while not ledger.ask_status(client, xid, final=True):
            yield
    for table, query in (chains.FINAL | ledger.FINAL | names.FINAL | tide.FINAL).items():
        yield from client.read_until_ok("final", query, table=table)
    yield from client.read_until_ok("audit", " UNION ALL ".join(ledger.PARTS))
    yield from client.read_until_ok("join", cargo.SUMMARY)
    yield from client.read_until_ok("sweep", tide.SUMMARY, low=0)
    while not loads.look(client, whole=True).ok:
        yield
    yield from client.read_until_ok("tablets", "SELECT table_name, epoch FROM leasegrid.tablets")


def spawn(workload: Workload, client: Client, stop: threading.Event) -> threading.Thread:
    thread = threading.Thread(target=work, args=(workload, client, stop), daemon=True)
    thread.start()
    return thread


class Load:
    """Makes the tables, and starts the clients."""

    def __init__(self, cluster: Cluster, mix: Mix, seed: int) -> None:
        self.record, self.mix, self.stop = cluster.record, mix, threading.Event()
        self.admin = Client("admin", cluster.reach(), self.record, seed)
        self.admin.connect()
        for statement in chains.SCHEMA + ledger.SCHEMA + cargo.SCHEMA + names.SCHEMA + tide.SCHEMA + mix.schema:
            self.admin.sql(statement)
        owner = roles.hand_over(self.admin) if mix.ordinary else {}
        self.admin.close()
        self.threads = []
        for i, workload in enumerate(workload for workload, count in mix.clients.items() for _ in range(count)):
            identity = {"options": mix.options[i % len(mix.options)], **({} if workload in SUPERUSERS else owner)}
            self.threads.append(
                spawn(workload, Client(str(i), self.admin.urls, self.record, seed, **identity), self.stop)
            )

    def finish(self) -> None:
        """Stops the clients, and reads what is left."""
        self.stop.set()
        deadline = time.monotonic() + PATIENCE
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        for workload in (read_final_state, *self.mix.endings):
            self.complete(workload)

    def complete(self, workload: Workload) -> None:
        final = self.record.begin("ending")
        reader = spawn(workload, self.admin.sibling(self.admin.new_id()), threading.Event())
        reader.join(PATIENCE)
        if not reader.is_alive():
            final.finish("ok")


def restore(cluster: Cluster, archived: bool) -> bool:
    """Replaces the cluster by a new one, made from its archive or a backup."""
    op, backup = cluster.record.begin("restore"), str(cluster.directory / "backup")
    try:
        if not archived:
            cluster.command("backup", backup)
        cluster.end(cluster.members)
        for node in cluster.members:
            shutil.move(cluster.node_directory(node), cluster.directory / f"before-restore-{node}")
        cluster.start()
        source = mirrors.archive(cluster, "restore") if archived else ["restore", "--trust-dates", backup]
        cluster.run(*source, "--dir", str(cluster.directory))
    except RuntimeError as error:
        op.finish("refused", str(error))
    else:
        op.finish("ok")
    return op.ok


def use_restored(client: Client) -> Iterator[None]:
    """These are checked as if the cluster were the same: nothing is missing, and tokens still rise."""
    yield from client.read_until_ok("audit", " UNION ALL ".join(ledger.PARTS))
    for key in range(chains.CONTENDED):
        while not (chains.read(client, key, None).ok and chains.acquire(client, [key], "exclusive", 0.15, False).ok):
            yield


def inflict(cluster: Cluster, faults: Upheavals, mix: Mix, seconds: float) -> None:
    def schedule() -> Iterator[tuple[Callable[[Op], None], int]]:
        plan: list[tuple[Callable[[Op], None], int]] = []
        while time.monotonic() < deadline:
            plan = plan or faults.plan(isinstance(cluster, Lab), mix.often, mix.faults)
            yield plan.pop()
        yield from ((getattr(faults, name), count) for name, count in mix.finale)

    deadline, coming = time.monotonic() + seconds, schedule()
    while recover(cluster, mix) and (fault := next(coming, None)):
        faults.linger(0, 3)
        op = faults.strike(*fault)
        print(f"{op.start:.1f} ({time.strftime('%T')} at its end): {op['name']} {op['nodes']}", flush=True)
        if not op.ok:
            break


def drive(cluster: Cluster, faults: Upheavals, mix: Mix, seconds: float, seed: int) -> None:
    if mix.earlier_cluster:
        faults.shelve_disks()
    cluster.start()
    load, await_archive = Load(cluster, mix, seed), functools.partial(mirrors.await_archive, cluster)
    links.watch(cluster.record, cluster.pids, faults.mbit, mix.calm)
    with contextlib.ExitStack() as following:
        if mix.archived:
            following.enter_context(mirrors.followed(cluster))
            load.complete(await_archive)
            following.callback(load.complete, await_archive)
        inflict(cluster, faults, mix, seconds)
        load.finish()
    for _ in range(mirrors.MOMENTS if mix.archived else 0):
        load.complete(functools.partial(mirrors.revisit, cluster))
    if (mix.restores or mix.archived) and restore(cluster, mix.archived):
        load.complete(use_restored)
    if mix.earlier_cluster and faults.strike(faults.revive_earlier, 0).ok:
        load.complete(lambda client: client.read_until_ok("earlier", "SELECT count(DISTINCT id) FROM earlier"))
    cluster.note_exits()
