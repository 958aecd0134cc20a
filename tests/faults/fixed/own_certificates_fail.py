"""An operator brings a certificate. libpq and the program's own commands must log in, as libpq does to PostgreSQL.

The control has only a kind that always worked."""

import os
import sys

from certificates import PSS, curve, log_in, restart_with
from cluster import cli
from lib import cluster, verdict

# The authority's key, the server's, how it is signed, and libpq's channel_binding.
KINDS = {
    "SHA-384": ("rsa:2048", curve(384), "-extfile names -sha384", "require"),
    "RSA-PSS, SHA-256": ("rsa:2048", curve(256), f"-extfile names {PSS}", "require"),
    "RSA-PSS, SHA-384": ("rsa:2048", "rsa:2048", f"-extfile names -sha384 {PSS}", "require"),
    "RSA-PSS, SHA-512": ("rsa:2048", curve(256), f"-extfile names -sha512 {PSS}", "require"),
    "SHA-224": (curve(256), curve(256), "-extfile names -sha224", "prefer"),
    "P-521": (curve(521), curve(521), "-extfile names -sha512", "require"),
    "RSA-6144": ("rsa:2048", "rsa:6144", "-extfile names", "require"),
    "Ed25519": ("ed25519", "ed25519", "-extfile names", "prefer"),
    "No extensions, which is X.509 version 1 before OpenSSL 3.2": (curve(256), curve(256), "", "require"),
}

with cluster("--memory-mib 256 --row-cache-mib 8") as c:
    failed = {}
    for kind, (*made, binding) in list(KINDS.items())[: 1 if os.environ.get("CONTROL") else None]:
        restart_with(c, 8, *made)
        url = f"{c.url(8)}?channel_binding={binding}"
        answer = log_in(url, sslmode="verify-full", sslrootcert=f"{c.root}/ca.crt")
        status = cli("status", "--url", url)[1]
        if answer != "in" or "m8" not in status:
            failed[kind] = answer, status
sys.exit(verdict("each logs in", f"these fail: {failed}", not failed))
