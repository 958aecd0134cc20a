"""Makes one node's disk hang, while its process runs on."""

import os
import subprocess
import time
from pathlib import Path

from cluster import Cluster

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The device answers nothing while the file $HUNG exists. */
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(100000); }
ssize_t pread64(int fd, void *b, size_t n, off64_t at) { hang(); return syscall(SYS_pread64, fd, b, n, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { hang(); return syscall(SYS_pwrite64, fd, b, n, at); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
"""


def prepare_to_hang(c: Cluster, node: int) -> Path:
    """Restarts `node`. Its disk hangs for as long as a file exists at the path that is returned."""
    hung, shim = Path(c.root, "hung"), f"{c.root}/hang.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM.encode(), check=True)
    c.kill(node)
    os.environ.update(LD_PRELOAD=shim, HUNG=str(hung))
    c.start(node)
    del os.environ["LD_PRELOAD"]
    time.sleep(2)
    assert not (problems := c.wait_healthy(60)), problems
    return hung
