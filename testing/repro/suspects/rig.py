"""The rig, with light nodes that each have their own heap and rules, and faults of a disk."""

import os
import sys
from collections.abc import Sequence
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging import sites
from rigging.script import (
    BRAID,
    CONTROL,
    ENV,
    HERE,
    Process,
    last,
    log,
    main,
    need,
    processes,
    run,
    say,
    start,
    stop,
    wait,
)
from rigging.sites import named
from rigging.tools import drop, mend, messages, python, values

__all__ = ["BRAID", "CONTROL", "ENV", "HERE", "Site", "cut_power", "drop", "flip", "last", "log", "main", "mend", "messages", "mount_disk",
           "named", "need", "processes", "python", "run", "say", "start", "stop", "values", "wait"]
ENV.setdefault("JAVA_OPTS", "-Xmx600m -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Dio.netty.machineId=02:00:00:00:00:01")


class Site(sites.Site):
    def __init__(self, number: int = 1, nodes: int = 3, flags: Sequence[object] = (), secure: bool = False,
                 heaps: dict[int, str] | None = None, rules: str = "") -> None:
        self.heaps, self.rules = heaps or {}, rules
        super().__init__(number, nodes, flags, secure)

    def make_keys(self, nodes: int, *more: str) -> None:
        super().make_keys(nodes, "--token=shop", *more)
        for n in range(1, nodes + 1):
            Path(self.rules_of(n)).write_text(Path(super().rules_of(n)).read_text() + self.rules)

    def rules_of(self, n: int) -> str:
        return f"{self.keys}/{n}.rules"

    def env_of(self, n: int) -> dict[str, str]:
        return ENV | {"BRAID_DISK_RESERVE_BYTES": str(128 << 20), "JAVA_OPTS": ENV["JAVA_OPTS"] + " " + self.heaps.get(n, "")}


def flip(file: str | Path) -> None:
    """Flips one bit in the middle, in place."""
    with open(file, "r+b") as it:
        old = it.read()
        it.seek(len(old) // 2)
        it.write(bytes([old[len(old) // 2] ^ 1]))


def mount_disk() -> None:
    """An ext4 file system of its own at `disk`. It goes with the script's namespace."""
    if not os.path.exists("disk"):
        os.mkdir("disk")
        run("mkfs.ext4", "-q", "disk.img", "64M")
    run("mount", "-o", "loop", "disk.img", "disk")


def cut_power(*users: Process) -> None:
    """Stops that file system with no flush, kills its users, and mounts it again."""
    run("xfs_io", "-x", "-c", "shutdown", "disk")
    for it in users:
        stop(it)
    run("umount", "disk")
    mount_disk()
