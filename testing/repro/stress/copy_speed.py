#!/usr/bin/env python3
"""copy_speed.py CHECKOUT [GIGABYTES]: times the refill of a wiped node, and a drain onto a new one.

Three nodes hold 3 GB each, in no page cache, while other keys send 1,000 messages a second.
The roofline is the same files, sent through two sockets and synced once each.
"""
import os
import shutil
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import main, say, until

VALUE_BYTES = 4000


def megabytes(cluster, node):
    return sum(cluster.files(node).values()) / 1e6


def carry(files, folder):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as out, ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: [out.sendfile(it.open("rb")) for it in files])
        into, buffer = server.accept()[0], memoryview(bytearray(1 << 20))
        for file in files:
            with (folder / f"{file.parent.name}-{file.name}").open("wb", buffering=0) as copy:
                while left := file.stat().st_size - copy.tell():
                    copy.write(buffer[:into.recv_into(buffer[:left], 0, socket.MSG_WAITALL)])
                os.fdatasync(copy.fileno())
                os.posix_fadvise(copy.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def roofline(cluster):
    files = [it for it in cluster.files(1) if it.suffix == ".log" and it.with_suffix(".index").exists()]
    folder = cluster.data("roofline")
    folder.mkdir()
    cluster.chill(1)
    began = time.time()
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda half: carry(files[half::2], folder), (0, 1)))
    say(f"roofline: {sum(it.stat().st_size for it in files) / 1e6 / (time.time() - began):.0f} MB/s")
    shutil.rmtree(folder)


def timed(what, cluster, node, total, is_done, load):
    """From the node's first answer to the end; and apart, from its first megabyte to nine tenths."""
    began = time.time()
    until(what, lambda: megabytes(cluster, node) > 1, 600)
    streaming = until(what, lambda: megabytes(cluster, node) > 0.9 * total, 600)
    until(what, is_done, 600)
    ended = time.time()
    time.sleep(1)
    say(f"{what}: {total / (ended - began):.0f} MB/s in all, {0.9 * total / streaming:.0f} while it streams;", load.latency(began, ended)["delivery"])


def body(cluster):
    cluster.found()
    cluster.braid("topic", "create", "payments", "--lanes", 21, "--splitting", "off")
    gigabytes = float(sys.argv[2]) if sys.argv[2:] else 3
    cluster.client("fill", count=int(gigabytes * 1e9 / VALUE_BYTES), pad=VALUE_BYTES, window=2048).result()
    roofline(cluster)
    load = cluster.client("load", rate=1000, workers=2, producers=8)
    until("the load", load.seconds, 60)
    time.sleep(8)
    began = time.time()
    time.sleep(5)
    say("calm:", load.latency(began, time.time())["delivery"])

    total = megabytes(cluster, 2)
    cluster.stop(2, signal.SIGTERM)
    shutil.rmtree(cluster.data(2))
    cluster.chill(1, 3)
    cluster.start(2)
    until("the start", lambda: cluster.get(2, "/health"), 60)
    timed("refill", cluster, 2, total, lambda: cluster.ready(2), load)

    cluster.chill(1, 2, 3)
    cluster.start(4)
    until("the new node", lambda: cluster.get(4, "/health"), 60)
    with ThreadPoolExecutor(1) as pool:
        drain = pool.submit(until, "the drain", lambda: cluster.braid("node", "drain", 3, "--wait", "10m", check=False).returncode == 0, 600)
        timed("drain", cluster, 4, total, drain.done, load)
        drain.result()
    result = load.stop()
    say(result)
    if result["failed"] or result["disorder"] or result["handled"] < result["acked"]:
        return "messages failed, were lost or came out of order"
    return None


main(body)
