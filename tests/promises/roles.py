"""Rights. One client revokes and grants a role's rights, and replaces the role by a namesake, while others use it.

Each namesake's password is its generation, so a session knows which of them it belongs to.
"""

import itertools
import time
from collections.abc import Iterator

from client import Client

GRANT, REVOKE = "GRANT SELECT, UPDATE ON vault TO guest", "REVOKE ALL ON vault FROM guest"
SCHEMA = ["CREATE TABLE vault (id text PRIMARY KEY)", "CREATE USER guest PASSWORD '0'"]


def hand_over(admin: Client) -> dict[str, str]:
    """Gives all tables and sequences to an ordinary role, and returns its login."""
    admin.sql("CREATE USER app PASSWORD 'app'; GRANT ALL ON SCHEMA public TO app")
    for (table,) in admin.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
        admin.sql(f"ALTER TABLE {table} OWNER TO app")
    for (sequence,) in admin.sql("SELECT sequencename FROM pg_sequences WHERE sequenceowner <> 'app'"):
        admin.sql(f"ALTER SEQUENCE {sequence} OWNER TO app")
    return {"user": "app", "password": "app"}


def permit(client: Client, generation: int, allowed: bool, *statements: str) -> bool:
    with client.op("permit", generation=generation, allowed=allowed) as op:
        for statement in ["BEGIN", *statements]:
            client.sql(statement)
        client.commit(op)
    time.sleep(client.random.uniform(0.2, 1.5))
    return op.ok


def warden(client: Client) -> Iterator[None]:
    for generation in itertools.count(1):
        namesake = f"CREATE USER guest PASSWORD '{generation}'"
        if permit(client, generation, True, REVOKE, "DROP ROLE guest", namesake, GRANT):
            for allowed in client.random.choice([[], [False], [False, True]]):
                yield
                permit(client, generation, allowed, GRANT if allowed else REVOKE)
        yield


class Guest(Client):
    generation = 0

    def login(self) -> dict[str, str]:
        """Tries the generations that may be the current one."""
        permits = self.record.of("permit")
        known = max((op["generation"] for op in permits if op.ok), default=0)
        self.generation = self.random.randint(known, permits[-1]["generation"] if permits else 0)
        return {"user": "guest", "password": str(self.generation)}


def guest(client: Client) -> Iterator[None]:
    """Keeps a session through several changes, sometimes idle. Each new one tries the lease of the one before."""
    me = Guest(client.name, client.urls, client.record, client.seed)
    key, token, holder = "", None, 0
    while True:
        me.connect()
        if token and holder != me.generation:
            with me.op("trespass", token=token, expected=["42501"]):
                me.sql("SELECT lease_renew('vault', %s, %s)", key, token)
            token = None
            continue
        with me.op("visit", generation=me.generation, expected=["42501"]) as op:
            if me.random.random() < 0.2:
                op.data["key"] = me.new_id()
                token = me.value("SELECT lease_acquire('vault', %s, ttl => '10s', attach => false)", op["key"])
                key, holder = op["key"], me.generation
            else:
                me.sql("SELECT id FROM vault WHERE id = 'gold'")
        time.sleep(me.random.choices([0.05, 4], [20, 1])[0])
        if not op.ok and me.random.random() < 0.1:
            me.close()
        yield
