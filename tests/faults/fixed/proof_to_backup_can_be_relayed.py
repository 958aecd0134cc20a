"""A proxy with no password of its own passes a command's login on to a node. It then reads all that follows, and could
answer in the node's place. Commands must refuse it by default, whether it has a certificate or offers no TLS."""

import asyncio
import contextlib
import ssl
import subprocess
import sys

from cluster import cli
from lib import cluster, verdict


def certificate(c, kind):
    command = f"openssl req -x509 -newkey {kind} -nodes -keyout proxy.key -out proxy.crt -subj /CN=proxy"
    subprocess.run(command.split(), cwd=c.root, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{c.root}/proxy.crt", f"{c.root}/proxy.key")
    return context


async def forward(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def through_proxy(c, kind):
    """Whether a backup succeeds by default, and if it is told to trust the proxy."""
    context = kind and certificate(c, kind)

    async def serve(reader, writer):
        await reader.readexactly(8)
        writer.write(b"S" if context else b"N")
        if context:
            await writer.start_tls(context)
        answers, node = await asyncio.open_connection(*c.addr(1))
        await asyncio.gather(forward(reader, node), forward(answers, writer))

    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0)) as proxy:
        url = c.url(1).replace(f":{c.addr(1)[1]}/", f":{proxy.sockets[0].getsockname()[1]}/")
        return [
            (await asyncio.to_thread(cli, "backup", f"{c.root}/{kind}{len(option)}", "--url", url + option))[0] == 0
            for option in ["", "?channel_binding=disable"]
        ]


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    got = {kind: asyncio.run(through_proxy(c, kind)) for kind in [None, "rsa:2048", "ed25519"]}
sys.exit(verdict("only when told to", got, all(own == [False, True] for own in got.values())))
