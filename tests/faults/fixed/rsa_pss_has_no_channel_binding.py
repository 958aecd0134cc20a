"""With a certificate that is signed by RSA-PSS with SHA-384, a node offers no channel binding. PostgreSQL does.

The control signs with SHA-256."""

import os
import sys

from certificates import PSS, curve, log_in, restart_with
from lib import cluster, verdict

with cluster("--memory-mib 256 --row-cache-mib 8") as c:
    restart_with(c, 8, "rsa:2048", curve(256), f"-sha{256 if os.environ.get('CONTROL') else 384} {PSS}")
    answer = log_in(c.url(8), channel_binding="require")
sys.exit(verdict("in", answer, answer == "in"))
