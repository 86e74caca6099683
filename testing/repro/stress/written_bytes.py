#!/usr/bin/env python3
"""unshare -m written_bytes.py CHECKOUT [RATE [LANES]]: what reaches one node's device, a fresh ext4, for each byte of payload.

Three nodes take 15,000 payment events a second, which is one broker's share of 1.5 million among 300.
It ends before anything is compressed, unless you set BRAID_COMPRESS_AFTER_MILLIS=1000 and BRAID_SEGMENT_BYTES=8MiB.
"""
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, main, say

PAYLOAD_BYTES = 294


def count(cluster: Cluster) -> tuple[float, ...]:
    device = os.stat(cluster.data(3)).st_dev
    written = 512 * int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6])
    saved = sum(cluster.metric(it, "braid_save_duration_seconds_count") for it in cluster.nodes)
    ticks = sum(int(field) for it in cluster.nodes.values() for field in Path(f"/proc/{it.pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    return time.time(), written, sum(cluster.files(3).values()), saved, ticks / os.sysconf("SC_CLK_TCK")


def body(cluster: Cluster) -> None:
    image = cluster.folder / "disk.img"
    cluster.data(3).mkdir()
    subprocess.run(f"truncate -s 3G {image} && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 {image} && mount -o loop {image} {cluster.data(3)}", shell=True, check=True)
    try:
        cluster.found()
        cluster.braid("topic", "create", "payments", "--lanes", sys.argv[3] if sys.argv[3:] else 21, "--splitting", "off")
        cluster.client("crowd", heap="1g", producers=200, pace=100, rate=sys.argv[2] if sys.argv[2:] else 15_000)
        time.sleep(20)
        before = count(cluster)
        time.sleep(25)
        seconds, written, stored, saved, spent = (now - then for now, then in zip(count(cluster), before, strict=True))
        say(f"{saved / seconds:.0f} messages a second, at {spent / saved * 1e6:.0f} us of the nodes' CPU.",
            f"A byte of payload stores {stored / saved / PAYLOAD_BYTES:.2f}, and writes {written / saved / PAYLOAD_BYTES:.2f}")
        logs, indexes = (sum(size for path, size in cluster.files(3).items() if path.match(f"*-zstd-*.{it}")) for it in ("log", "index"))
        if indexes:
            say(f"Once compressed, it stores {(logs + indexes) / (indexes / 24) / PAYLOAD_BYTES:.3f}")
        if sample := os.environ.get("SAMPLE"):
            index = max(cluster.data(1).glob("log-*/*.index"), key=lambda it: it.stat().st_size)
            for suffix in ".index", ".log":
                shutil.copy(index.with_suffix(suffix), sample + suffix)
    finally:
        cluster.close()
        subprocess.run(["umount", cluster.data(3)], check=False)
        image.unlink()


main(body)
