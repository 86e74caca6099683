#!/usr/bin/env -S python3 -B
"""usage: edges.py CHECKOUT SEED [SECONDS]

Random faults under Edges.java, and a check of its record. It is no find. It has sub-keys that share positions, one dead-letter
topic that four groups share and that is split and merged, skips, releases, resends, large messages, and workers that come and go.
"""
import random
import signal
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path
from time import sleep

from rig import cluster, enter, sh, within

GROUPS = "strict", "relaxed", "strict-pass", "relaxed-pass"


def judge(path):
    rows = [it.split("\t") for it in path.read_text().split("\n")[:-1]]
    sent = {(it[2], int(it[3])): it[4] for it in rows if it[1] == "S"}
    saved = {(it[2], int(it[3])): it[4] for it in rows if it[1] == "A"}
    skipped = {tuple(it[2:4]) for it in rows if it[1] == "K"}
    broken, highest, times, places, got = defaultdict(list), Counter(), {}, {}, set()
    for row in rows:
        if row[1] == "J7":
            broken["J7"].append(row)
        if row[1] != "H":
            continue
        group, sub, n, ident, digest, time, lane, offset, ok = row[2:]
        n = int(n)
        if sent[sub, n] != digest or saved.get((sub, n), ident) != ident:
            broken["J1 B12"].append(row)
        if times.setdefault((sub, n), int(time)) != int(time) or times.get((sub, n - 1), 0) > int(time):
            broken["G1.11"].append(row)
        if lane != "0" and places.setdefault((sub, n), (lane, offset)) != (lane, offset):
            broken["B13"].append(row)
        if ok == "true":
            if any((group, saved.get((sub, it))) not in skipped for it in range(highest[group, sub] + 1, n)):
                broken["B9 G2.1 G9.1 G9.4"].append(row)
            highest[group, sub] = max(n, highest[group, sub])
            got.add((group, ident))
    done = got | skipped
    owed = [(group, key) for key in sent for group in GROUPS if (group, saved.get(key)) not in done]
    return broken, owed, Counter(it[1] for it in rows)


def main(out):
    r = random.Random(int(sys.argv[2]))
    settings = {"segment-bytes": "2MiB", "producer-window-millis": 20000, "merge-quiet-millis": 3000, "io-threads": 1}
    b = cluster(out, r.choice([3, 4]), settings, sources=[Path(__file__).absolute().with_name("Edges.java")], clocks=True)
    b.add_host(100)
    with (out / "rows").open("w") as rows:
        load = b.spawn(100, "load", "java", "Edges", b.seeds, stdin=subprocess.PIPE, stdout=rows, options="-XX:+UseSerialGC")
    sleep(12)
    end, faults = b.now() + int((sys.argv[3:] or [100])[0]), 0
    while b.now() < end:
        h, kind = r.choice(list(b.nodes)), r.choice(["kill", "power", "pause", "peers", "client", "freeze", "clock", "oneway"])
        b.say(kind, h)
        others = set(b.nodes) - {h}
        action, *arguments = {"kill": (b.kill, h), "power": (b.power_off, h), "pause": (b.nodes[h].send_signal, signal.SIGSTOP),
                              "peers": (b.cut, [h], others), "client": (b.drop, [h], [100]), "oneway": (b.drop, others, [h]),
                              "freeze": (sh, f"fsfreeze -f /run/disk{h}"), "clock": (b.set_clock, h, r.choice([-3600, 3600]))}[kind]
        action(*arguments)
        sleep(r.choice([0.5, 2, 4]))
        b.mend()
        b.set_clock(h, 0)
        if kind == "freeze":
            sh(f"fsfreeze -u /run/disk{h}")
        if b.nodes[h]:
            b.nodes[h].send_signal(signal.SIGCONT)
        else:
            b.start(h)
        sleep(r.choice([3, 6]))
        faults += 1
    load.stdin.close()
    sleep(3)
    within(90, lambda: not judge(out / "rows")[1], 4)
    broken, owed, counts = judge(out / "rows")
    broken["B10"], broken["D8"] = owed, [h for h, it in b.nodes.items() if it.poll() is not None]
    for group in {it[0] for it in owed}:
        print(b.cli(f"group describe pay {group}")[1])
    print(faults, "faults", dict(counts), "broken:", {name: (len(it), it[:3]) for name, it in broken.items() if it})
    return int(any(broken.values())) if counts["H"] else 2


enter(main, 600)
