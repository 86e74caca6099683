#!/usr/bin/python3 -B
"""Checks docs/partitions.md's promises while the source seals, and nodes and copiers die and freeze.
Usage: partitions_under_faults.py CHECKOUT"""

import json
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from sites import Site, log, main, messages, need, say, stop, wait

COUNT = 12
COPY = "pay.partitions"
Rows = list[dict[str, Any]]


def kafka_partition(key: bytes) -> int:
    m, mask, whole = 0x5BD1E995, 0xFFFFFFFF, len(key) & ~3
    h = 0x9747B28C ^ len(key)
    for at in range(0, whole, 4):
        k = int.from_bytes(key[at : at + 4], "little") * m & mask
        h = (h * m ^ (k ^ k >> 24) * m) & mask
    if whole < len(key):
        h = (h ^ int.from_bytes(key[whole:], "little")) * m & mask
    h = (h ^ h >> 13) * m & mask
    return ((h ^ h >> 15) & 0x7FFFFFFF) % COUNT


def line(n: int) -> dict[str, Any]:
    key = "hot" if n % 2 else f"shöp-{n % 46}"
    return {"key": key, "sub_key": f"order-{n % 101}", "headers": {"n": str(n)}, "value": str(n)}


def feed(pipe: Any, done: threading.Event, sent: Rows) -> None:
    while not done.wait(0.05):
        more = [line(n) for n in range(len(sent), len(sent) + 50)]
        pipe.write("".join(json.dumps(it) + "\n" for it in more).encode())
        pipe.flush()
        sent += more
    pipe.close()


def lanes(site: Site, topic: str) -> Rows:
    return list(json.loads(site.do("topic", "describe", topic, "--json").stdout)["lanes"])


def seal(site: Site, done: threading.Event, seals: list[str]) -> None:
    while not done.wait(1):
        shown = site.do("topic", "describe", "pay", "--json", check=False)
        if shown.returncode == 0:
            now = json.loads(shown.stdout)["lanes"]
            hottest = max(now, key=lambda it: it["messages"])["lane"]
            words = ["merge", *(it["lane"] for it in now)] if len(now) > 3 else ["split", hottest, "--ways", 3]
            outcome = site.do("lane", *words, check=False)
            seals.append(outcome.stderr[:90] if outcome.returncode else words[0])


def break_things(site: Site) -> None:
    copiers = [site.spawn(f"copier-{n}", "partitions", "run") for n in range(2)]
    time.sleep(8)
    for n in range(3):
        late, other = n % 2, 1 - n % 2
        copiers[late].send_signal(signal.SIGSTOP)
        time.sleep(6)
        stop(site.nodes[n + 1])
        time.sleep(3)
        site.start(n + 1)
        time.sleep(4)
        copiers[late].send_signal(signal.SIGCONT)
        time.sleep(2)
        stop(copiers[other])
        copiers[other] = site.spawn(f"copier-{other}", "partitions", "run")
        time.sleep(3)
        site.nodes[(n + 1) % 3 + 1].send_signal(signal.SIGSTOP)
        time.sleep(4)
        site.nodes[(n + 1) % 3 + 1].send_signal(signal.SIGCONT)
        time.sleep(3)


def faults(sent: Rows, source: Rows, copy: Rows, seen: Rows, partitions: list[int]) -> dict[str, int]:
    ids = {it["value"]: it["id"] for it in source}
    places = {it["id"]: (it["lane"], it["offset"]) for it in copy}
    found = Counter(lost=len({it["value"] for it in sent} - {it["value"] for it in copy}), twice=len(copy) - len(places))
    found["moved"] = sum(places.get(it["id"]) != (it["lane"], it["offset"]) for it in seen)
    found["undelivered"] = len(places.keys() - {it["id"] for it in seen})
    ends: dict[int, int] = defaultdict(int)
    latest: dict[str, int] = {}
    for it in sorted(copy, key=lambda it: (it["lane"], it["offset"])):
        n, name = int(it["value"]), f"{it['key']}/{it['sub_key']}"
        found["changed"] += it["id"] != ids.get(it["value"]) or any(it[k] != v for k, v in sent[n].items())
        found["misplaced"] += it["lane"] != partitions[kafka_partition(name.encode())]
        found["gaps"] += it["offset"] != ends[it["lane"]]
        found["reordered"] += n <= latest.get(name, -1)
        ends[it["lane"]], latest[name] = it["offset"] + 1, n
    say(f"{len(sent)} sent, {len(source)} in the source, {len(copy)} in the copy, {len(seen)} delivered, {len(latest)} sub-keys")
    return dict(found)


def show() -> bool:
    site, done = Site(), threading.Event()
    sent: Rows = []
    seals: list[str] = []
    site.do("topic", "create", "pay", "--lanes", 1, "--splitting", "off")
    producer = site.spawn("producer", "produce", "pay", "--json", stdin=subprocess.PIPE)
    threads = [
        threading.Thread(target=feed, args=(producer.stdin, done, sent), daemon=True),
        threading.Thread(target=seal, args=(site, done, seals), daemon=True),
    ]
    for thread in threads:
        thread.start()
    time.sleep(5)
    site.do("partitions", "create", "pay", "--partitions", COUNT, "--by", "sub-key")
    with Path("seen.log").open("wb") as out:
        site.spawn("worker", "consume", COPY, "--group", "reports", "--json", stdout=out)
    break_things(site)
    done.set()
    for thread in threads:
        thread.join()
    need(producer.wait(90) == 0, log("producer"))
    say("seals:", dict(Counter(seals)))
    wait(lambda: len({it.partition(",")[0] for it in log("seen").splitlines()}) >= len(sent), 45, 1)
    source, copy = (messages(site.do("read", it, "--json").stdout) for it in ("pay", COPY))
    found = faults(sent, source, copy, messages(log("seen")), [it["lane"] for it in lanes(site, COPY)])
    say(found)
    return any(found.values())


main(show)
