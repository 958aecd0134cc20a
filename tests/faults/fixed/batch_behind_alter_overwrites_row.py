"""A driver's batch inserts children, one of them with a key that is taken. It waits behind a transaction that indexes
their table and inserts their parent. The batch then succeeds without its leases, and once its transaction has updated
those rows it commits: the old row is overwritten, and the index lacks the new ones.
In the control the other transaction only locks the table."""

import asyncio
import os
import struct
import sys

from lib import ask, connect, verdict
from pg import PgError, _error, _frame
from shared import shared_cluster

MADE = """CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1);
CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p, note text, done bool DEFAULT false);
INSERT INTO c VALUES (1, 1, 'confirmed')"""


async def batch(conn, sql, rows):
    """As executemany sends it. Returns the tags and errors."""
    out = _frame(b"P", b"\0" + sql.encode() + b"\0\0\0")
    for row in rows:
        values = b"".join(struct.pack("!i", len(value)) + value.encode() for value in row)
        out += _frame(b"B", b"\0\0\0\0" + struct.pack("!h", len(row)) + values + b"\0\0") + _frame(b"E", bytes(5))
    conn.w.write(out + _frame(b"S", b""))
    answers = []
    while (message := await conn._next())[0] != b"Z":
        if message[0] in (b"C", b"E"):
            answers.append(message[1][:-1].decode() if message[0] == b"C" else _error(message[1]).code)
    return answers


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        writer, other = await connect(c, 1), await connect(c, 2)
        await other.q("BEGIN; " + ("LOCK TABLE c" if os.environ.get("CONTROL") else "CREATE INDEX ON c (note)"))
        await other.q("INSERT INTO p VALUES (2)")
        await writer.q("BEGIN")
        rows = [("2", "2", "new"), ("1", "2", "duplicate"), ("3", "2", "new")]
        sent = asyncio.create_task(batch(writer, "INSERT INTO c (id, p, note) VALUES ($1, $2, $3)", rows))
        await asyncio.sleep(1)
        await other.q("COMMIT")
        answers = await asyncio.wait_for(sent, 30)
        for sql in "UPDATE c SET done = true WHERE p = 2", "COMMIT":
            try:
                await writer.q(sql)
                answers.append(writer.tag)
            except PgError as error:
                answers.append(error.code)
        table = await ask(c, 3, "SELECT id, note FROM c ORDER BY id")
        by_index = await ask(
            c, 3, "SET enable_seqscan = off; SELECT id, note FROM c WHERE note > '' ORDER BY note LIMIT 9"
        )
        return verdict(
            "the batch fails, and row 1 stays 'confirmed'",
            f"{answers}; the table has {table}; by note it has {by_index}",
            table == by_index == [["1", "confirmed"]],
        )


sys.exit(asyncio.run(main()))
