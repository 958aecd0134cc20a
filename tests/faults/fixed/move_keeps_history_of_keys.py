"""Locking cursors are open while their second rows are written in various ways, and their tablets then move. Each must
answer as it would without the move. So none may take another row for the one that it found."""

import asyncio
import sys

from cluster import cli
from lib import cluster, connect, verdict
from pg import PgError

OWNERS = "SELECT table_name, owner FROM leasegrid.tablets WHERE table_name LIKE 't_'"
UPDATE, DELETE = "UPDATE {0} SET n = 1 WHERE id = 2;", "DELETE FROM {0} WHERE id = 2;"
INSERT, OTHER = "INSERT INTO {0} VALUES (2, 1);", "DELETE FROM {0} WHERE id = 3;"
# The lock, what happens before the move and after it, and the answer.
CASES = [
    ("UPDATE", OTHER, UPDATE, [["1"]]),
    ("UPDATE", DELETE, OTHER, []),
    ("KEY SHARE", OTHER + UPDATE, OTHER, [["0"]]),
    ("KEY SHARE", "SELECT FROM {0} WHERE id = 2 FOR UPDATE;" + UPDATE, OTHER, [["1"]]),
    ("UPDATE", DELETE, INSERT, "40001"),
    ("UPDATE", DELETE + INSERT, OTHER, "40001"),
    ("UPDATE", "UPDATE {0} SET id = 9 WHERE id = 2", OTHER, "40001"),
]


async def fetch(reader):
    try:
        return await reader.q("FETCH c")
    except PgError as error:
        return error.code


async def main(c):
    writer, readers = await connect(c, 1), {}
    for number, (lock, before, _, _) in enumerate(CASES):
        t = f"t{number}"
        await writer.q(f"CREATE TABLE {t} (id int PRIMARY KEY, n int, up int REFERENCES {t})")
        await writer.q(f"INSERT INTO {t} VALUES (1, 0), (2, 0), (3, 0)")
        readers[t] = await connect(c, 1)
        await readers[t].q(f"BEGIN; DECLARE c CURSOR FOR SELECT n FROM {t} WHERE id < 3 FOR {lock}; FETCH c")
        await writer.q(before.format(t))
    first = await writer.q(OWNERS)
    while unmoved := [owner for name, owner in await writer.q(OWNERS) if [name, owner] in first]:
        assert (said := cli("drain", unmoved[0], "--no-wait", "--dir", c.dir(1)))[0] == 0, said
        while any(owner == unmoved[0] for _, owner in await writer.q(OWNERS)):
            await asyncio.sleep(0.05)
        first = [row for row in first if row[1] != unmoved[0]]
        assert (said := cli("drain", unmoved[0], "--cancel", "--dir", c.dir(1)))[0] == 0, said
    for t, (_, _, after, _) in zip(readers, CASES, strict=True):
        await writer.q(after.format(t))
    got = [await fetch(reader) for reader in readers.values()]
    return verdict(expected := [case[-1] for case in CASES], got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
