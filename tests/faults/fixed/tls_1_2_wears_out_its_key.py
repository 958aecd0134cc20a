"""TLS 1.2 cannot change its keys, and one of AES-GCM ends its connection after 2^24 records. A client that prefers
AES-GCM, as OpenSSL does, must get ChaCha20. One that has nothing else must still be served."""

import socket
import ssl
import struct
import sys

from lib import cluster, verdict


def chosen(offered):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, ssl.TLSVersion.TLSv1_2
    context.set_ciphers(offered)
    with socket.create_connection(c.addr(1)) as plain:
        plain.sendall(struct.pack("!II", 8, 80877103))
        assert plain.recv(1) == b"S"
        with context.wrap_socket(plain) as secure:
            return secure.cipher()[0]


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    got = chosen("AESGCM:CHACHA20"), chosen("AESGCM")
    sys.exit(verdict("ChaCha20, and AES-GCM", got, "CHACHA20" in got[0] and "GCM" in got[1]))
