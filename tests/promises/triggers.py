"""Triggers of each kind keep copies of what the other workloads write, so every snapshot must show both or neither.

The copy of a payer changes only with that row. So whoever has locked the row, and reads its copy, must get the same.
"""

import time
from collections.abc import Iterator

from client import Client
from ledger import ACCOUNTS


def trigger(name: str, body: str, rest: str, kind: str = "") -> list[str]:
    return [
        f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$",
        f"CREATE {kind} TRIGGER {name} {rest} EXECUTE FUNCTION {name}()",
    ]


SCHEMA = [
    "ALTER TABLE chains ADD COLUMN writes int NOT NULL DEFAULT 0",
    *trigger("counted", "NEW.writes := OLD.writes + 1", "BEFORE UPDATE ON chains FOR EACH ROW"),
    "CREATE TABLE shadows (id bigint PRIMARY KEY, twin bigint UNIQUE, balance bigint)",
    "INSERT INTO shadows SELECT id, id, balance FROM payers",
    *trigger(
        "shadowed",
        "UPDATE shadows SET balance = balance + NEW.balance - OLD.balance WHERE id = NEW.id",
        "AFTER UPDATE ON payers FOR EACH ROW",
    ),
    "CREATE TABLE restamps (id serial PRIMARY KEY, size bigint)",
    *trigger(
        "summed",
        "INSERT INTO restamps (size) SELECT count(*) FROM changed",
        "AFTER UPDATE ON cargo REFERENCING NEW TABLE AS changed FOR EACH STATEMENT",
    ),
]
DIFFERENCES = """
    SELECT 'chains', id FROM chains WHERE writes <> length(marks) - length(replace(marks, ',', ''))
    UNION ALL SELECT 'payers', id FROM payers FULL JOIN shadows USING (id)
        WHERE payers.balance IS DISTINCT FROM shadows.balance
    UNION ALL SELECT 'cargo', 0 WHERE (SELECT sum(stamp) FROM cargo) <> (SELECT coalesce(sum(size), 0) FROM restamps)"""
GLANCES = [
    "SELECT balance FROM payers WHERE id = {}",
    "SELECT balance FROM shadows WHERE id = {}",
    "SELECT balance FROM shadows WHERE twin = {}",
    "SELECT sum(balance)::bigint FROM shadows WHERE id + 0 = {}",
    "SELECT a.balance FROM shadows a JOIN shadows b ON a.twin = b.id WHERE b.twin = {}",
    "UPDATE shadows SET balance = balance WHERE id = {} RETURNING balance",
]


def read_all(client: Client) -> Iterator[None]:
    yield from client.read_until_ok("reconcile", DIFFERENCES)


def reconciler(client: Client) -> Iterator[None]:
    while True:
        yield from read_all(client)
        time.sleep(0.1)
        yield


def witness(client: Client) -> Iterator[None]:
    """Locks a payer, often under a lease that then runs out. All that the block is shown counts, however it ends."""
    random = client.random
    while True:
        account, lock = random.randrange(ACCOUNTS), random.choice(["FOR SHARE", "FOR UPDATE", "", ""])
        with client.op("witness", account=account, lock=lock, shown=[]) as op:
            if not lock:
                client.sql("SELECT lease_acquire('payers', %s, ttl => '150ms', wait => '2s')", account)
            client.sql("BEGIN")
            op["shown"].append(client.value(f"{GLANCES[0].format(account)} {lock}"))
            for glance in random.sample(GLANCES, 3):
                time.sleep(random.choice([0, 0, 0.1, 0.4]))
                op["shown"].append(client.value(glance.format(account)))
            client.sql("ROLLBACK")
        if not lock:
            client.close()
        yield
