"""Power cuts on one machine. Each node has a file system of its own, and a kill drops all that it has not synced."""

import fcntl
import functools
import os
import signal
import struct
import subprocess
from collections.abc import Mapping
from pathlib import Path

from cluster import Cluster
from upheavals import PATIENCE, within

SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)  # EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH


class Disk:
    """ext4 in a sparse file. Needs root."""

    def __init__(self, place: Path) -> None:
        self.place, self.image = place, place.with_suffix(".image")
        subprocess.run(["mkfs.ext4", "-q", "-N", "200000", self.image, "4G"], check=True, capture_output=True)
        self.mount()

    def mount(self) -> None:
        """The journal's own timer is far off, so that a missing sync is not made good by chance."""
        subprocess.run(["mount", "-o", "X-mount.mkdir,loop,discard,commit=300", self.image, self.place], check=True)

    def unmount(self) -> None:
        if not within(PATIENCE, lambda: subprocess.run(["umount", "-q", self.place]).returncode == 0):
            raise RuntimeError(f"{self.place} stays busy")

    def cut_power(self) -> None:
        descriptor = os.open(self.place, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSHING)
        os.close(descriptor)

    def restore_power(self) -> None:
        self.unmount()
        self.mount()


class Powered(Cluster):
    """`up` reaches each node's directory through a link, so that faults can still delete and replace it."""

    @functools.cached_property
    def disks(self) -> dict[int, Disk]:
        return {}

    def node_directory(self, node: int) -> Path:
        return self.directory / f"disk-{node}" / "node"

    def shut_down(self) -> None:
        super().shut_down()
        for disk in self.disks.values():
            disk.unmount()

    def launch(self, env: Mapping[str, str] | None) -> dict[int, int]:
        self.directory.mkdir(exist_ok=True)
        for node in self.members:
            if node not in self.disks:
                self.disks[node] = Disk(self.node_directory(node).parent)
                super().node_directory(node).symlink_to(self.node_directory(node))
            self.node_directory(node).mkdir(exist_ok=True)
        return super().launch(env)

    def end(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        """The nodes are stopped first, since a machine without power reports no failed write."""
        cut = nodes if number == signal.SIGKILL else []
        self.note_exits()
        self.send(cut, signal.SIGSTOP)
        for node in cut:
            self.disks[node].cut_power()
        super().end(nodes, number)
        for node in cut:
            self.disks[node].restore_power()
