#!/usr/bin/env python3
"""stored_bytes.py CHECKOUT [MESSAGES]: what three nodes store of payment events, and what reading them from a cold disk does to other keys.

Each node gets 6 million events of 294 bytes, while other keys send 1,000 messages a second.
"""
import sys
import time
from typing import Any

from rig import Client, Cluster, main, say, until


def stored(cluster: Cluster, pattern: str) -> int:
    return sum(size for path, size in cluster.files(1).items() if path.match(pattern))


def report(what: str, load: Client, began: float, *more: Any) -> None:
    ended = time.time()
    time.sleep(1)
    say(f"{what}, {ended - began:.0f} s:", *more, load.latency(began, ended)["delivery"])


def body(cluster: Cluster) -> str | None:
    cluster.found()
    cluster.braid("topic", "create", "payments", "--lanes", 21, "--splitting", "off")
    count = int(sys.argv[2]) if sys.argv[2:] else 6_000_000
    payload = cluster.client("fill", count=count).result()["bytes"]
    filled = time.time()
    load = cluster.client("load", rate=1000, workers=2, producers=8)
    until("the load", load.seconds, 60)
    time.sleep(8)
    began = time.time()
    time.sleep(8)
    report("calm", load, began)
    began = time.time()
    time.sleep(max(0, filled + 70 - began))
    report("until all that has closed is a minute old", load, began)

    plain = stored(cluster, "??????????.log")
    closed = stored(cluster, "*.index") / 24 / count * payload
    say(f"{stored(cluster, '*') / 1e6:.0f} MB on a node, of which {plain / 1e6:.0f} are plain logs.",
        f"For a byte of payload, compressed logs take {stored(cluster, '*-zstd-*.log') / closed:.3f}, and indexes {stored(cluster, '*.index') / closed:.3f}")
    for turn in range(2):
        cluster.chill(*cluster.nodes)
        began = time.time()
        read = cluster.client("read", group=f"audit-{turn}", count=count, workers=4, seconds=120).result()
        report("a cold read", load, began, f"{read['handled'] / read['seconds']:.0f} messages a second;")
        if read["handled"] < count:
            return "the group did not read it all"
    result = load.stop()
    return "messages failed, were lost or came out of order" if result["failed"] or result["disorder"] or result["handled"] < result["acked"] else None


main(body)
