"""A link with a round trip of 100 ms begins to drop large packets. The lower id at its ends runs 0.6.0 ($LEASEGRID_V6),
and both dial again at the same moment. They must connect. In the control both run this version."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys

import cluster as nodes
from firewall import install
from lib import PORT, ask, cluster, verdict

NEW, nodes.BIN = nodes.BIN, nodes.BIN if os.environ.get("CONTROL") else os.environ["LEASEGRID_V6"]
LOWER, HIGHER = 1, 6
PEERS, DELAYED = PORT + 30, PORT + 100


def nft(command):
    subprocess.run(["nft", command], check=True)


async def pass_on(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            asyncio.get_running_loop().call_later(0.05, writer.write, data)
        await asyncio.sleep(0.051)


async def delay_dials(dialler, node, open_ends):
    async def serve(reader, writer):
        # The far end must see the size of packet that the dialler asked for.
        far, size = socket.socket(), (socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        far.setsockopt(*size, writer.get_extra_info("socket").getsockopt(*size))
        if far.connect_ex(("127.0.0.1", PEERS + node)):
            return writer.close()
        back, onward = await asyncio.open_connection(sock=far)
        open_ends.append((writer, onward)[node == LOWER])
        ways = [asyncio.create_task(pass_on(*way)) for way in [(reader, onward), (back, writer)]]
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
        writer.close()
        onward.close()

    await asyncio.start_server(serve, "127.0.0.1", DELAYED + node)
    nft(f"add rule ip t n meta skgid {5000 + dialler} tcp dport {PEERS + node} dnat to 127.0.0.1:{DELAYED + node}")


async def main(c):
    ends_at_lower = []
    c.kill(HIGHER)
    nodes.BIN = NEW
    nft("add chain ip t n { type nat hook output priority -100; }")
    await delay_dials(LOWER, HIGHER, ends_at_lower)
    await delay_dials(HIGHER, LOWER, ends_at_lower)
    c.start(HIGHER)
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 60)), problems
    for table in range(60):
        assert await ask(c, 2, f"CREATE TABLE t{table} (k int PRIMARY KEY, v text)") == []
        if await ask(c, 2, f"SELECT 1 FROM leasegrid.tablets WHERE table_name = 't{table}' AND owner = {LOWER}"):
            break
    assert await ask(c, HIGHER, f"INSERT INTO t{table} VALUES (1, '')") == []
    for way in f"tcp dport {DELAYED + LOWER}", f"ct mark 0 tcp sport {PEERS + HIGHER}":
        nft(f"add rule ip t i {way} meta length > 1500 drop")
    earlier = list(ends_at_lower)
    write = asyncio.create_task(ask(c, HIGHER, f"UPDATE t{table} SET v = '{'x' * 5000}' WHERE k = 1", 10))
    async with asyncio.timeout(10):
        while f"to node {LOWER}: Connection timed out" not in open(f"{c.dir(HIGHER)}.log").read():
            await asyncio.sleep(0.002)
    # As if it had timed out too.
    for end in earlier:
        end.close()
    got = await write
    return verdict("the write is saved", got, got == [])


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
install()
with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
