"""`archive stop` and a new start leave a gap while a `follow` is paused. That one must end, and not start a new chain."""

import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import cluster, verdict


def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        place = f"{c.root}/archive", f"--url={c.url(1)}"
        command = [BIN, "archive", "follow", *place]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as follow:
            try:
                assert any(line.startswith("Saved") for line in follow.stdout)
                while "any moment" not in cli("archive", "list", place[0])[1]:
                    time.sleep(0.1)
                time.sleep(1)
                follow.send_signal(signal.SIGSTOP)
                assert (said := cli("archive", "stop", *place))[0] == 0, said
                cli("archive", "follow", *place, timeout=2)
                follow.send_signal(signal.SIGCONT)
                said = follow.communicate(timeout=30)[0]
                return verdict("`follow` has ended", said, "no longer keeps changes" in said)
            finally:
                follow.kill()


sys.exit(main())
