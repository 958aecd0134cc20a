"""libpq 17 and later can start with the TLS handshake. As in PostgreSQL, such a client must name its protocol by ALPN.

The control asks for TLS in the old way."""

import os
import socket
import ssl
import struct
import sys

from certificates import log_in
from lib import verdict
from shared import shared_cluster


def is_refused_without_alpn(c):
    context = ssl.create_default_context(cafile=f"{c.secrets}/server.crt")
    with context.wrap_socket(socket.create_connection(c.addr(1)), server_hostname="localhost") as stream:
        parameters = b"user\0leasegrid\0\0"
        stream.sendall(struct.pack("!ii", 8 + len(parameters), 3 << 16) + parameters)
        return b"ALPN" in stream.recv(1000)


with shared_cluster() as c:
    way = "postgres" if os.environ.get("CONTROL") else "direct"
    answer = log_in(c.url(1), sslmode="require", channel_binding="require", sslnegotiation=way)
    if answer == "in" and way == "direct" and not is_refused_without_alpn(c):
        answer = "a client without ALPN may log in"
sys.exit(verdict("in", answer, answer == "in"))
