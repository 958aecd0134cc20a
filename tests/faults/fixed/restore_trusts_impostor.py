"""`leasegrid restore --url` and `backup --url` never find out whom they talk to. They take any certificate, pass
over channel_binding=require, and accept "login OK" from a server that has skipped SCRAM and so has not shown that
it knows the password. A server that knows no secret is sent the whole backup, rows and password verifiers. psql
refuses it with the same URL."""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
import subprocess
import sys
import threading

from cluster import cli
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def frame(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def stand_in(listener, context, empty, heard):
    """Has a certificate of its own and no password. It answers every request with success, as an empty cluster would."""

    def serve(sock):
        with contextlib.suppress(Exception):
            sock.recv(8), sock.sendall(b"S")
            sock = context.wrap_socket(sock, server_side=True)
            read = sock.makefile("rb").read
            read(struct.unpack("!i", read(4))[0] - 4)
            if CONTROL:
                return sock.sendall(frame(b"E", b"SFATAL\0C28P01\0Mwrong password\0\0"))
            sock.sendall(frame(b"R", bytes(4)) + frame(b"Z", b"I"))
            while kind := read(1):
                heard.append(read(struct.unpack("!i", read(4))[0] - 4))
                done = frame(b"C", b"SELECT 0\0")
                if b"leasegrid_definitions" in b"".join(heard[-1:] if kind == b"Q" else heard[-5:]):
                    done = frame(b"D", struct.pack("!hi", 1, len(empty)) + empty) + done
                elif heard[-1].startswith(b"COPY"):
                    sock.sendall(frame(b"G", bytes(3)))
                    continue
                sock.sendall(
                    {
                        b"P": frame(b"1"),
                        b"B": frame(b"2"),
                        b"E": done,
                        b"S": frame(b"Z", b"I"),
                        b"Q": done + frame(b"Z", b"I"),
                        b"c": frame(b"C", b"COPY 1\0") + frame(b"Z", b"I"),
                    }.get(kind, b"")
                )

    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 6) as c:
        empty = (await ask(c, 1, "SELECT leasegrid_definitions()"))[0][0].encode()
        await ask(
            c,
            1,
            "CREATE USER service PASSWORD 'pw'; CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'PRIVATE-ROW')",
        )
        assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        other = f"{c.root}/other"
        os.mkdir(other)
        subprocess.run(
            [os.environ["LEASEGRID"], "init", "--hosts", "elsewhere.invalid"],
            cwd=other,
            check=True,
            capture_output=True,
        )
        context, heard = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
        context.load_cert_chain(f"{other}/leasegrid-secrets/server.crt", f"{other}/leasegrid-secrets/server.key")
        threading.Thread(
            target=stand_in, args=(socket.create_server(("127.0.0.1", PORT + 95)), context, empty, heard), daemon=True
        ).start()
        url = f"postgresql://leasegrid:{c.password}@127.0.0.1:{PORT + 95}/leasegrid?sslmode=require&channel_binding=require"
        print("psql:", subprocess.run(["psql", url, "-c", "SELECT 1"], capture_output=True, text=True).stderr.strip())
        assert not heard
        print(
            "restore with verify-full:",
            cli("restore", f"{c.root}/backup", "--url", url.replace("=require&", "=verify-full&"))[1].strip()[-200:],
        )
        print("restore:", cli("restore", f"{c.root}/backup", "--url", url, timeout=20)[1].strip()[-200:])
        sent = b"".join(heard)
        return verdict(
            "nothing is sent to a server that has not proved itself",
            f"{len(heard)} messages; verifier: {b'SCRAM-SHA-256$' in sent}; rows: {b'PRIVATE-ROW' in sent}",
            not heard,
        )


sys.exit(asyncio.run(main()))
