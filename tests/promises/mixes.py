"""Which clients run. Every mix has all of the first one's workloads, so its checks apply to all."""

import dataclasses
from collections.abc import Callable, Iterator
from typing import Literal

import archive
import badges
import berths
import cargo
import cells
import chains
import drums
import kin
import ledger
import listeners
import loads
import mirrors
import names
import orders
import parcels
import remodel
import roles
import rules
import subscription
import tide
import triggers
import twins
import yard
from client import Client
from upheavals import TIMER

Workload = Callable[[Client], Iterator[None]]


@dataclasses.dataclass
class Mix:
    clients: dict[Workload, int]
    work: list[str]  # the operations that must succeed again after each fault
    calm: float = 0  # seconds before the first fault, in which the lab's links are watched
    often: Literal["fill", "kill", "drain", "mingle"] | None = None  # a fault that comes before each of the others
    schema: list[str] = dataclasses.field(default_factory=list)  # tables that other mixes lack
    endings: list[Workload] = dataclasses.field(default_factory=list)  # read those tables at the end
    node_flags: list[str] = dataclasses.field(default_factory=list)
    nodes: int = 8
    zones: int = 0  # if any, the faults strike whole zones
    faults: list[tuple[str, int]] = dataclasses.field(default_factory=list)  # instead of the usual, with their sizes
    restores: bool = False  # whether the run ends with a backup, and its restore
    archived: bool = False  # whether an archive follows the run, and is restored at its end
    finale: list[tuple[str, int]] = dataclasses.field(default_factory=list)  # faults that come last, in this order
    options: list[str] = dataclasses.field(default_factory=lambda: [""])  # of sessions, dealt to the clients in turn
    shrunk: bool = False  # whether the nodes' batches and thresholds are a few rows
    ordinary: bool = False  # whether clients log in as the tables' owner, who is no superuser

    def as_ordinary_role(self) -> "Mix":
        """A right comes and goes meanwhile, so that nodes keep having to renew what they know of rights."""
        mix = dataclasses.replace(self, ordinary=True)
        if roles.warden not in mix.clients:
            mix.clients = self.clients | {roles.warden: 1, roles.guest: 4}
            mix.schema, mix.work = self.schema + roles.SCHEMA, [*self.work, "permit", "visit"]
        return mix

    @property
    def loopback_only(self) -> bool:
        return bool(self.small_disk or self.faults or self.finale or self.archived)

    @property
    def earlier_cluster(self) -> bool:
        return any(name.startswith("foreign") for name, _ in self.faults)

    @property
    def small_disk(self) -> bool:
        return self.often == "fill"


WORK = ["acquire", "renew", "append", "transfer", "audit", "restamp", "join", "claim", "roll"]
CONTENDED: dict[Workload, int] = {
    chains.holder: 8,
    chains.usurper: 1,
    chains.bystander: 2,
    chains.keeper: 2,
    ledger.teller: 5,
    ledger.asker: 1,
    ledger.auditor: 2,
    cargo.restamper: 1,
    cargo.analyst: 2,
    names.claimant: 3,
    names.registrar: 1,
}
FEW = dict.fromkeys(CONTENDED, 1)
RISING: dict[Workload, int] = {
    tide.planter: 1,
    tide.holder: 6,
    tide.bystander: 2,
    tide.sweeper: 2,
    tide.surveyor: 1,
}
BULK: dict[Workload, int] = {loads.loader: 1, loads.onlooker: 2, cargo.sorter: 2, cargo.peeker: 2, cargo.restamper: 2}
PARCELS: dict[Workload, int] = {parcels.courier: 4, chains.revoker: 1, chains.holder: 6}
RULES: dict[Workload, int] = {
    **dict.fromkeys([rules.inspector, rules.weigher, rules.tipper, rules.restarter, roles.warden], 1),
    **{rules.saver: 3, rules.payer: 2, rules.taker: 4, roles.guest: 8},
}
REMODEL: dict[Workload, int] = {
    **{remodel.builder: 1, remodel.sleeper: 6, remodel.pooler: 1, remodel.trespasser: 1},
    **{chains.holder: 6, chains.keeper: 0},  # a change would wait for a keeper for ever
}
ORDERS: dict[Workload, int] = {
    **{orders.buyer: 8, orders.drawer: 2, orders.worker: 5, orders.builder: 1, chains.sprinter: 5},
    **{berths.mover: 3, berths.watcher: 5, berths.spotter: 2, berths.volunteer: 3, tide.planter: 1},
}
WIRED: dict[Workload, int] = {
    **{ledger.teller: 6, chains.holder: 3, chains.sprinter: 2, triggers.reconciler: 1, triggers.witness: 4},
    **{listeners.listener: 3, subscription.subscriber: 1},
}
MIGRATE: dict[Workload, int] = {
    **{remodel.migrator: 1, cargo.dawdler: 3},
    **{chains.holder: 4, chains.sprinter: 4, chains.borrower: 4, chains.keeper: 4},
}
SUPERUSERS = {roles.warden, mirrors.timekeeper, subscription.subscriber, tide.surveyor, archive.meter}
EXPRESS_STEPS = ["", *(f"-c leasegrid.express_steps={steps}" for steps in (1, 2, 3)), ""]
ORDERS_WORK = [*WORK, "order", "draw", "take", "build", "compare", "shift", "watch", "spot", "enrol"]
MIXES = {
    "contended": Mix(CONTENDED, WORK),
    "rising": Mix(FEW | RISING | {tide.flooder: 1}, [*WORK, "plant", "sweep"]),
    "mob": Mix(FEW | RISING | {tide.mob: 1}, [*WORK, "plant", "sweep"]),
    "full": Mix(FEW | RISING | BULK | {tide.flooder: 1}, [*WORK, "plant", "sweep", "load", "look"], often="fill"),
    "bulk": Mix(FEW | BULK, [*WORK, "load", "look", "scan", "peek"]),
    "cold": Mix(FEW | {loads.loader: 1, loads.latecomer: 12}, [*WORK, "load", "look"], often="kill"),
    "flood": Mix(
        FEW | {cargo.shuffler: 4, drums.roller: 4, drums.spinner: 4, chains.keeper: 4},
        [*WORK, "shuffle"],
        calm=30,
        schema=drums.SCHEMA,
    ),
    "archive": Mix(
        FEW | {archive.archivist: 1, archive.visitor: 12, archive.meter: 1},
        [*WORK, "refile", "fetch"],
        often="drain",
        schema=archive.SCHEMA,
        endings=[archive.read_all],
        node_flags=archive.NODE_FLAGS,
    ),
    "parcels": Mix(
        FEW | PARCELS | {loads.lander: 1, loads.onlooker: 1},
        [*WORK, "post", "revoke", "probe"],
        schema=parcels.SCHEMA,
        endings=[parcels.read_all],
    ),
    "crush": Mix(
        FEW | RISING | PARCELS | {tide.horde: 1},
        [*WORK, "plant", "sweep", "post", "revoke"],
        schema=parcels.SCHEMA,
        endings=[parcels.read_all],
    ),
    "remodel": Mix(FEW | REMODEL, [*WORK, "remodel", "discard"], schema=remodel.SCHEMA),
    "rules": Mix(
        FEW | RULES,
        [*WORK, "weigh", "tip", "toll", "ticket", "restart", "permit", "visit"],
        schema=rules.SCHEMA + roles.SCHEMA,
        endings=[rules.read_all],
    ),
    "orders": Mix(
        FEW | ORDERS | {tide.flooder: 1},
        ORDERS_WORK,
        schema=orders.SCHEMA + berths.SCHEMA,
        endings=[orders.read_all, berths.read_all],
    ),
    "squeeze": Mix(
        FEW | ORDERS | {tide.mob: 1, rules.glutton: 3},
        [*ORDERS_WORK, "toll"],
        schema=[*orders.SCHEMA, *berths.SCHEMA, *rules.SCHEMA, rules.BALLAST],
        endings=[orders.read_all, berths.read_all, rules.read_all],
        node_flags=["--memory-mib", "128"],
    ),
    "twins": Mix(
        FEW | {twins.matchmaker: 1, twins.prospector: 8}, [*WORK, "unify", "census", "prospect"], schema=twins.SCHEMA
    ),
    "kin": Mix(
        FEW | {kin.child: 6, kin.parent: 4, kin.genealogist: 2, kin.counter: 3},
        [*WORK, "adopt", "bequeath", "lineage", "tally"],
        schema=kin.SCHEMA,
        endings=[kin.read_all],
    ),
    "yard": Mix(
        FEW | {yard.clearer: 1, yard.stacker: 1, yard.toucher: 3, yard.builder: 1, yard.guard: 3},
        [*WORK, "restack", "touch", "patrol"],
        schema=yard.SCHEMA,
        endings=[yard.read_all],
    ),
    "mirrors": Mix(
        FEW | {ledger.teller: 8, mirrors.subscriber: 2, mirrors.newcomer: 1, mirrors.timekeeper: 1},
        [*WORK, "page", "moment"],
        schema=mirrors.SCHEMA,
        archived=True,
    ),
    "cells": Mix(
        FEW | {cells.owner: cells.TABLES * cells.OWNERS, cells.tinkerer: 1},
        [*WORK, "cells", "tinker"],
        schema=cells.SCHEMA,
        node_flags=["--split-kib", "4", "--segment-kib", "32"],
        shrunk=True,
    ),
    "wired": Mix(
        FEW | WIRED,
        [*WORK, "reconcile", "witness", "hear", "replica"],
        schema=triggers.SCHEMA + listeners.SCHEMA + subscription.SCHEMA,
        endings=[triggers.read_all],
        options=EXPRESS_STEPS,
    ),
    "migrate": Mix(
        FEW | MIGRATE,
        [*WORK, "migrate", "compare"],
        options=EXPRESS_STEPS,
    ),
    "badges": Mix(
        FEW | {badges.stamper: 10, badges.gatekeeper: 6, badges.reissuer: 1},
        [*WORK, "stamp", "glance", "reissue"],
        schema=badges.SCHEMA,
        endings=[badges.read_all],
        options=EXPRESS_STEPS,
    ),
    "upgrade": Mix(
        CONTENDED, WORK, often="mingle", finale=[("finalize", 8), ("wipe", 2), ("blackout", 2), ("pause", 2)]
    ),
    "secrets": Mix(CONTENDED, WORK, faults=[("rekey", 0), ("rekey", 0), ("rekey", 2), ("rekey", 8)]),
    "stalls": Mix(
        FEW | {rules.weigher: 3, rules.tipper: 1, rules.inspector: 1, roles.warden: 1, roles.guest: 8},
        [*WORK, "weigh", "tip", "permit", "visit"],
        schema=rules.SCHEMA + roles.SCHEMA,
        faults=[("pause", 1), ("pause", 2), ("pause", 2), ("pause", 3)],
    ),
    "turnover": Mix(
        FEW | {archive.archivist: 1, archive.visitor: 2, chains.holder: 4},
        [*WORK, "refile", "fetch"],
        schema=archive.SCHEMA,
        endings=[archive.read_all],
        node_flags=[*archive.NODE_FLAGS, "--remove-after-secs", str(TIMER)],
        nodes=12,
        faults=[
            *[("remove_live", 5), ("remove_dead", 3), ("remove_dead", 2)],
            *[("expire", 2), ("return_late", 2), ("outage", 4), ("kill", 12)],
        ],
    ),
    "zones": Mix(
        CONTENDED | {archive.archivist: 1, archive.visitor: 2},
        [*WORK, "refile", "fetch"],
        schema=archive.SCHEMA,
        endings=[archive.read_all],
        node_flags=archive.NODE_FLAGS,
        nodes=9,
        zones=3,
    ),
    "strangers": Mix(
        CONTENDED, WORK, faults=[("foreign", 1), ("foreign", 2), ("foreign_cold", 1), ("foreign_cold", 2)]
    ),
    "dates": Mix(
        CONTENDED,
        WORK,
        faults=[("misdate", 1), ("misdate", 2), ("misdate", 4), ("misdate", 8), ("kill", 8)],
        restores=True,
    ),
}
