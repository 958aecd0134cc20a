"""Changes of definition under leases. `chains` is copied, emptied, renamed and replaced, always keeping its marks.

So the checks of that table apply unchanged, to holders that sleep through such a change or pass through a pool.
"""

import time
from collections.abc import Iterator

import chains
from client import Client

SCHEMA = [
    "ALTER TABLE chains ADD COLUMN spare integer",
    "CREATE TABLE sealed (id bigint PRIMARY KEY, spare integer)",
    "INSERT INTO sealed VALUES (1, 1)",
    "ALTER TABLE sealed SET (require_lease = true)",
]
SUCCESSOR = "CREATE TABLE successor (id bigint PRIMARY KEY, marks text NOT NULL, spare integer)"
FILL = "INSERT INTO successor SELECT id, marks FROM chains"
LOCK = "LOCK TABLE chains IN ACCESS EXCLUSIVE MODE"
CHANGES = {
    "retype": ["ALTER TABLE chains ALTER COLUMN spare TYPE bigint USING 0"],
    "add": ["ALTER TABLE chains DROP COLUMN spare", "ALTER TABLE chains ADD COLUMN spare float8 DEFAULT random()"],
    "rename": ["ALTER TABLE chains RENAME TO aside", "ALTER TABLE aside RENAME TO chains"],
    "truncate": [
        *(LOCK, SUCCESSOR, FILL, "TRUNCATE chains"),
        *("INSERT INTO chains (id, marks) SELECT id, marks FROM successor", "DROP TABLE successor"),
    ],
    "replace": [LOCK, SUCCESSOR, FILL, "DROP TABLE chains", "ALTER TABLE successor RENAME TO chains"],
}
MIGRATIONS = [  # these alter no stored value, and so wait for no lease
    "ALTER TABLE chains ADD COLUMN IF NOT EXISTS extra integer DEFAULT 7",
    "ALTER TABLE chains DROP COLUMN IF EXISTS extra",
    "CREATE INDEX IF NOT EXISTS chains_length ON chains (length(marks))",
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS chains_length ON chains (length(marks))",
    "DROP INDEX IF EXISTS chains_length",
    "ALTER TABLE chains SET (keep_changes = '1 minute')",
    "ALTER TABLE chains RESET (keep_changes)",
    "ALTER TABLE chains DROP CONSTRAINT IF EXISTS sound, ADD CONSTRAINT sound CHECK (id >= 0)",
]
BY_LENGTH = "SELECT id, length(marks) FROM chains WHERE length(marks) >= 0 ORDER BY length(marks) LIMIT 99"
UNLEASED = [
    "TRUNCATE sealed",
    "UPDATE sealed SET spare = 2 WHERE id = 1",
    "INSERT INTO sealed VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET spare = 3",
    "ALTER TABLE sealed ALTER COLUMN spare TYPE bigint USING spare + 1",
]


def builder(client: Client) -> Iterator[None]:
    while True:
        with client.op("remodel", change=client.random.choice(list(CHANGES))) as op:
            for statement in ["BEGIN", *CHANGES[op["change"]]]:
                client.sql(statement)
            if client.random.random() < 0.2:
                client.sql("ROLLBACK")
            else:
                client.commit(op)
        time.sleep(client.random.uniform(0.3, 1.5))
        yield


def migrator(client: Client) -> Iterator[None]:
    """Must succeed beside leases that are never given up. An index must have the writes of earlier holders too."""
    while True:
        with client.op("migrate", statement=client.random.choice(MIGRATIONS)) as op:
            client.sql(op["statement"])
        time.sleep(client.random.uniform(0, 0.5))
        with client.op("compare") as op:
            client.sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
            op.data["scanned"] = sorted(client.sql("SELECT id, length(marks) FROM chains"))
            op.data["found"] = sorted(client.sql(BY_LENGTH))
            op.data["indexed"] = "chains_length" in str(client.sql(f"EXPLAIN {BY_LENGTH}"))
            client.sql("COMMIT")
        yield


def sleeper(client: Client) -> Iterator[None]:
    """Sleeps far past an attached range's term, may acquire one key of it again, and then writes the others."""
    while True:
        low = client.random.randrange(chains.CONTENDED - 2)
        again, *others = client.random.sample(range(low, low + 3), 3)
        lease = chains.acquire(client, sorted([again, *others]), "exclusive", 0.15, attach=True)
        if lease.ok:
            time.sleep(client.random.uniform(0.5, 2.5))
            if client.random.random() < 0.5:  # refused if the range has outlasted its term
                chains.acquire(client, [again], "exclusive", 0.15, attach=True, expected=["55000"])
            for key in others:
                if client.connection:  # a new one would have no lease attached
                    chains.append(client, key, lease["token"])
        client.close()
        yield


def pooler(client: Client) -> Iterator[None]:
    """Resets a connection as a pool does. The lease must go on, but no longer be attached."""
    while True:
        key = client.random.randrange(chains.CONTENDED)
        lease = chains.acquire(client, [key], "exclusive", 1, attach=True)
        if lease.ok:
            with client.op("discard") as op:
                client.sql("DISCARD ALL")
                op.data["attached"] = client.value("SELECT lease_renew()")
            chains.renew(client, key, lease["token"])
            with client.op("release", key=key, token=lease["token"]):
                client.sql("SELECT lease_release('chains', %s, %s)", key, lease["token"])
        client.close()
        time.sleep(0.1)
        yield


def trespasser(client: Client) -> Iterator[None]:
    """Writes a table that requires a lease, with none."""
    while True:
        with client.op("trespass", statement=client.random.choice(UNLEASED), expected=["55000"]) as op:
            client.sql(op["statement"])
        time.sleep(0.5)
        yield
