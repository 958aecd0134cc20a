"""Past the peak, when packets are what runs out, the p99 of renewals is over 200 ms, and healthy holders can lose their
leases. The lab's own checks give the verdict. Needs root, for `leasegrid lab`. It has no control."""

import subprocess
import sys

from cluster import BIN

OVERLOAD = "lab run overload --packets 16000 --size 500000 --seconds 4"

sys.exit(subprocess.run([BIN, *OVERLOAD.split()]).returncode)
