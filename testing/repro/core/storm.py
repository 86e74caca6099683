#!/usr/bin/env python3
"""usage: KEEP=FOLDER storm.py CHECKOUT big|cuts SEED SECONDS [NODES]; then verdict.py FOLDER"""
import json
import os
import random
import signal
import sys
import time
from pathlib import Path
from time import sleep

from rig import HERE, Box, TlsBox, enter, sh, within


def main(out):
    big, r, seconds = sys.argv[2] == "big", random.Random(sys.argv[3]), int(sys.argv[4])
    n = int(sys.argv[5]) if sys.argv[5:] else 16 if big else 6
    b = (Box if big else TlsBox)(sys.argv[1], out, n, {"io-threads": 1, "merge-quiet-millis": 8000, "http": "off"}, [HERE / "Storm.java"], zones=3)
    assert within(90, lambda: b.cli("cluster health")[0] == 0)
    flags = ("producers=2000 direct=1,2,3 rate=1000 bad=3 seal=700 churn=3 bytes=300 groups=strict,pass,passrelaxed,passdl,passdlrelaxedlate,late" if big
             else f"producers=6 direct=1,2,32 rate=50 seal=2500 slow=1500 workers=1 lanes={n} groups=strict,slow") + " " + os.environ.get("FLAGS", "")
    clients, nodes = [100] if big else [100, 101], list(b.nodes)
    for h in clients:
        b.add_host(h)
        b.spawn(h, f"c{h}", "java", "-Xmx2g", *(f"-D{it}" for it in flags.split()), f"-Dname=c{h}", "Storm", b.seeds, stdout=(out / f"c{h}.rec").open("w"))
    assert within(90, lambda: all(Path(f"/run/ready-c{h}").exists() for h in clients))
    b.must("topic alter pay --retention 5s")
    sh("touch /run/go")
    sleep(5)
    end = b.now() + seconds
    kinds = os.environ.get("KINDS", "kill,pause,half,links,none" if big else "half,links,bridge,oneway,client,island,reset").split(",")
    while b.now() < end:
        if b.now() > end - seconds / 2:
            sh("touch /run/late")
        kinds.append(kind := kinds.pop(0))
        r.shuffle(nodes)
        what, began = nodes[:], time.monotonic_ns() // 1000
        if kind == "kill":
            b.kill(nodes[0])
        elif kind == "pause":
            b.nodes[nodes[0]].send_signal(signal.SIGSTOP)
        elif kind == "zone":
            for h in (what := [it for it in nodes if it % 3 == nodes[0] % 3]):
                b.nodes[h].send_signal(signal.SIGSTOP)
        elif kind == "half":
            b.cut(nodes[:1], nodes[n // 2:] + clients[:1])
        elif kind == "links":
            for i in range(0, n - 1, 2):
                b.cut([nodes[i]], [nodes[i + 1]])
        elif kind == "bridge":
            b.cut(nodes[1:n // 2], nodes[n // 2:])
        elif kind == "oneway":
            b.drop(nodes[1:-1], nodes[:1])
        elif kind == "client":
            b.cut(clients[:1], nodes[1:])
        elif kind == "island":
            b.cut(nodes[:n // 2], nodes[n // 2:])
        elif kind == "syn":
            b.drop([*nodes, *clients], nodes[:1], "tcp flags == syn")
            b.cut(clients[:1], nodes[:1])
        elif kind == "zones":
            b.cut([it for it in nodes if it % 3 == nodes[0] % 3], [it for it in nodes if (it + 1) % 3 == nodes[0] % 3] + clients)
        elif kind == "followers":
            log = r.choice(json.loads(b.cli("cluster health --json")[1])["logs"][1:])
            what = [log["leader"], *log["voters"]]
            b.cut(what[:1], [it for it in nodes if it not in what] + clients)
        elif kind == "reset":
            sh(f"ip netns exec h{nodes[0]} nft 'add table inet r; add chain inet r i {{ type filter hook input priority 0; }};"
               f" add rule inet r i ip saddr {{ 10.0.0.100, 10.0.0.{nodes[1]}, 10.0.0.{nodes[2]} }} meta l4proto tcp reject with tcp reset'")
        sleep(5 if big else 10)
        b.mend()
        sh(f"ip netns exec h{nodes[0]} nft flush ruleset")
        for h in nodes:
            b.nodes[h].send_signal(signal.SIGCONT) if b.nodes[h] else b.start(h)
        with (out / "faults").open("a") as faults:
            print(json.dumps([began, kind, what]), file=faults)
        sleep(5)
    sh("touch /run/stop /run/late")
    sleep(40 if big else 6)
    for group in [it for it in flags.split() if it.startswith("groups=")][-1][7:].split(","):
        (out / f"{group}.txt").write_text(b.cli(f"group describe pay {group}")[1])
    (out / "health.json").write_text(b.cli("cluster health --json")[1])
    print("ended by themselves:", [h for h in nodes if b.nodes[h].poll() is not None])
    return 0


enter(main, 600)
