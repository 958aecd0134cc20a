"""Past the peak, when packets are what runs out, admitted updates take over 200 ms at p99, and under 90% of the peak is
kept. The checks on renewals and leases must hold, and need an idle machine. The lab's own checks give the verdict.
Needs root, for `leasegrid lab`. It has no control."""

import subprocess
import sys

from cluster import BIN

OVERLOAD = "lab run overload --packets 16000 --size 500000 --seconds 4"

sys.exit(subprocess.run([BIN, *OVERLOAD.split()]).returncode)
