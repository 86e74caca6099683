#!/usr/bin/python3 -B
"""Checks docs/forwarding.md's promises while both topics seal, nodes lose power, freeze, are cut off and wiped, and workers fail.
Usage: forwarding_under_faults.py CHECKOUT"""
import json
import shutil
import signal
import subprocess
import sys
import threading
from collections import Counter, defaultdict
from pathlib import Path
from time import sleep
from typing import Any

from box import Box, enter, within

ORDERS = 97


def feed(pipe: Any, done: threading.Event, sent: list[int]) -> None:
    while not done.wait(0.05):
        more = range(len(sent), len(sent) + 15)
        pipe.write("".join(json.dumps({"key": f"m{n % ORDERS % 5}", "sub_key": f"o{n % ORDERS}", "value": str(n)}) + "\n" for n in more))
        pipe.flush()
        sent += more
    pipe.close()


def break_things(b: Box) -> None:
    def worker(which: int) -> Any:
        return b.spawn(None, "workers", "java", "Forwarder", b.seeds, 1 + 7 * which)

    workers = [worker(0), worker(1)]
    sleep(10)
    for turn, way in enumerate(["power", "freeze", "cut", "wipe", "link", "freeze", "cut", "all"]):
        node, which = turn % 3 + 1, turn // 2 % 2
        b.say(way, node)
        workers[which].send_signal(signal.SIGKILL if turn % 2 else signal.SIGSTOP)
        if turn % 2:
            workers[which] = worker(which)
        if way == "freeze":
            b.nodes[node].send_signal(signal.SIGSTOP)
        elif way in ("cut", "link"):
            b.drop([it for it in b.nodes if it != node][: 1 if way == "link" else 2], [node])
        else:
            b.power_off(*(b.nodes if way == "all" else [node]))
        sleep(4)
        b.mend()
        workers[which].send_signal(signal.SIGCONT)
        if way == "wipe":
            shutil.rmtree(f"/run/disk{node}/data")
        for host, process in b.nodes.items():
            process.send_signal(signal.SIGCONT) if process else b.start(host)
        assert within(60, lambda: b.cli("cluster health --node 1")[0] == 0), b.cli("cluster health")
        sleep(2)
    # The other began while every node was down, and any worker gives up a start that takes too long.
    assert workers[0].poll() is None, "a worker has stopped"


def faults(b: Box, sent: list[int]) -> Counter[str]:
    calls: dict[int, list[tuple[int, ...]]] = defaultdict(list)
    latest: dict[tuple[str, str], tuple[int, int]] = {}
    found: Counter[str] = Counter()
    for it in (json.loads(line) for line in b.must("read out --json").splitlines() if '"value":' in line):
        n, call, place, count = map(int, it["value"].split())
        calls[n].append((call, place, count))
        found["reordered"] += (n, place) < latest.get((it["key"], it["sub_key"]), (0, 0))
        latest[it["key"], it["sub_key"]] = n, place
    found["without outputs"] = len(set(sent) - calls.keys())
    for outputs in calls.values():
        call, _, count = outputs[0]
        found["not exactly one call's"] += sorted(outputs) != [(call, place, count) for place in range(count)]
    b.say(len(sent), "inputs,", sum(map(len, calls.values())), "outputs:", dict(found))
    return +found


def main(out: Path) -> int:
    b = Box(sys.argv[1], out, 3, {"segment-bytes": "256KiB", "compress-after-millis": 1000}, ["Forwarder.java"])
    assert within(90, lambda: b.cli("cluster health")[0] == 0)
    for topic in "pay", "out":
        b.must(f"topic create {topic} --lanes 1 --splitting off")
    producer = b.spawn(None, "producer", "produce", "pay", "--json", "--seeds", b.seeds, stdin=subprocess.PIPE)
    sealer = b.spawn(None, "sealer", "java", "Forwarder", b.seeds, "seal", stdout=(out / "seals").open("w"))
    done = threading.Event()
    sent: list[int] = []
    feeder = threading.Thread(target=feed, args=(producer.stdin, done, sent), daemon=True)
    feeder.start()
    break_things(b)
    done.set()
    feeder.join()
    sealer.kill()
    assert producer.wait(90) == 0
    b.say(Counter(it for it in (out / "seals").read_text().splitlines() if it.startswith("sealed")))
    within(40, lambda: not faults(b, sent), 3)
    return int(bool(faults(b, sent)))


enter(main, 420)
