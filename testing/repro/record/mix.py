#!/usr/bin/env python3
"""usage: mix.py CHECKOUT SEED [SECONDS [FAULT,FAULT...]]   Seeded random faults under Load.java, judged by judge.py."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import json
import os
import random
import shutil
import signal
import subprocess
from time import sleep

import judge
from box import *

FAULTS = ["kill", "kill", "term", "pause", "pause", "power", "power", "isolate", "peers", "oneway", "link", "links", "halves", "client", "lossy", "reset", "freeze", "stutter", "fill", "damage", "wipe", "old", "drain", "add", "blackout", "canstop", "canstop", "killworkers", "pauseworkers", "pauseproducers"]
HOSTS = {"producers": 100, "workers0": 101, "workers1": 102, "ops": 103, "reader": 103, "asker": None}


def main(out):
    seed, seconds = int(sys.argv[2]), int((sys.argv[3:] or [120])[0])
    r, hold = random.Random(seed), int(os.environ.get("HOLD", "0"))  # HOLD=N: one fault at a time, for N seconds
    kinds = sys.argv[4].split(",") if sys.argv[4:] else r.sample(FAULTS, r.choice([5, 10, len(FAULTS)]))
    settings = {"lane-messages-per-second": r.choice([80, 160]), "merge-quiet-millis": r.choice([1000, 3000, 30000]),
                "segment-bytes": r.choice(["1MiB", "2MiB"]), "replace-after-millis": r.choice([5000, 30000]),
                "logs-per-node": r.choice([1, 1, 2]), "io-threads": 1, "commit-pace-nanos": 20_000_000,
                "producer-window-millis": r.choice([20000, 120000])}
    load = os.environ.get("LOAD") or (f"-Dbad={r.choice([150, 400, 1500])} -Dpad={r.choice([200, 1500])}"
                                      f" -Dreshape={r.choice([400, 1500, 5000])} -Dchurn={r.choice([4000, 20000])} -Dcost={r.choice([0, 0, 3, 8])}")
    count = r.choice([3, 4, 4, 5])
    b = Box(sys.argv[1], out, count, settings, ["Load.java"], zones=r.choice([1, 3]), clocks="clock" in kinds)
    b.say("seed", seed, "nodes", count, "zones", b.zones, settings, load, sorted(set(kinds)))
    rows, clients, copies, frozen = Path(out / "faults.rows").open("a", buffering=1), {}, set(), set()  # noqa: SIM115
    state = {"lost": False, "draining": None}

    def row(*fields):
        rows.write("\t".join(map(str, fields)) + "\n")

    def client(name):
        pipes = ({"stdin": subprocess.PIPE, "stdout": subprocess.PIPE} if name == "asker"
                 else {"stdout": Path(out / "reader.rows").open("a")} if name == "reader" else {})  # noqa: SIM115
        clients[name] = b.spawn(HOSTS[name], name, "java", "Load", name, b.seeds, b.origin, out, seed,
                                options=f"-XX:+UseSerialGC -Xms48m -Xmn24m -Xmx500m {load}", **pipes)

    def ask(command):
        print(command, file=clients["asker"].stdin, flush=True)
        status, text = clients["asker"].stdout.readline().split("\t", 1)
        return int(status), text

    def heals():
        begin = b.now()
        ok = within(70, lambda: (it := ask("cluster health"))[0] == 0
                    and all(f'"id":{h},"address' in it[1] for h in b.nodes if h != state["draining"]), 0.3)
        row("Q", begin, b.now(), "O1", 1, 1, int(ok), "" if ok else ask("cluster health")[1].strip())
        b.say("healthy" if ok else "NOT HEALTHY")
        state["lost"] &= not ok or "damaged" in state  # Health does not know of unread damage.
        return ok

    def up():
        for h, it in b.nodes.items():
            if it and it.poll() is not None:
                row("Q", b.now(), b.now(), "D8", 0, 0, 1, f"node {h} ended with {it.returncode}")
                b.nodes[h] = None
        return [h for h, it in b.nodes.items() if it and h not in frozen]

    def restore():
        b.mend()
        while frozen:
            sh(f"fsfreeze -u /run/disk{frozen.pop()}")
        sh("rm -f /run/disk*/filler")
        for h in b.nodes if "clock" in kinds else ():
            b.set_clock(h, 0)
        for it in [b.nodes[h] for h in up()] + list(clients.values()):
            it.send_signal(signal.SIGCONT)
        for h in [h for h, it in b.nodes.items() if not it]:
            b.start(h)
        for name in [n for n, it in clients.items() if it.poll() is not None and n.startswith("workers")]:
            client(name)
        b.say("restored")

    def fault(kind, alone):
        if not up():
            return
        h = r.choice(up())
        others = [it for it in b.nodes if it != h]
        some, user, workers = r.sample(others, r.randint(1, len(others))), r.randint(100, 103), r.choice(["workers0", "workers1"])
        b.say("fault", kind, h, some, user, workers)
        if kind == "kill": b.kill(h)
        elif kind == "upgrade" and (old := b.old & set(up())): b.kill(h := min(old), signal.SIGTERM); b.old.remove(h)
        elif kind == "upgrade": b.say("upgrade:", *ask("cluster upgrade"))  # Only if it is named, with OLD=CHECKOUT.
        elif kind == "term": b.kill(h, signal.SIGTERM)
        elif kind == "pause": b.nodes[h].send_signal(signal.SIGSTOP)
        elif kind == "power": b.power_off(h)
        elif kind == "blackout": b.power_off(*up())
        elif kind == "isolate": b.cut([h], others + [100, 101, 102, 103])
        elif kind == "peers": b.cut([h], others)
        elif kind == "oneway": b.drop(*r.sample([[h], some], 2))
        elif kind == "link": b.cut([h], some[:1])
        elif kind == "links":
            for one, other, both in [(*r.sample(list(b.nodes), 2), r.random() < .5) for _ in range(2)]:
                (b.cut if both else b.drop)([one], [other]); b.say("fault cuts", one, "to", other, "and back" * both)
        elif kind == "halves":
            side = [h, user] + some[:len(b.nodes) // 2 - 1]
            b.cut(side, [it for it in [*b.nodes, 100, 101, 102, 103] if it not in side])
        elif kind == "client": b.drop(*r.sample([[user], some], 2))
        elif kind == "lossy": b.drop([h], others + [100, 101, 102, 103], "numgen random mod 100 lt 15")
        elif kind == "reset": subprocess.run(f"nsenter --net=/run/netns/h{h} ss -K -t state established", shell=True, capture_output=True, check=False)
        elif kind == "freeze": sh(f"fsfreeze -f /run/disk{h}"); frozen.add(h)
        elif kind == "fill": sh(f"fallocate -l {shutil.disk_usage(f'/run/disk{h}').free} /run/disk{h}/filler 2>/dev/null || true")
        elif kind == "damage" and not state["lost"]:
            b.kill(h)
            if files := sorted(it for it in Path(f"/run/disk{h}/data").glob("log-*/*") if it.is_file() and it.stat().st_size):
                state["lost"], state["damaged"] = True, True
                for path in r.sample(files, min(3, len(files))):
                    with path.open("r+b") as file:
                        file.seek(r.randrange(len(path.read_bytes().rstrip(b"\0")) or 1)); file.write(b"?"); b.say("disk lost", path)
        elif kind == "clock":  # Only if it is named.
            offset = r.choice([-3600, -20, -3, 3, 20, 3600])
            for it in some: b.set_clock(it, offset); b.say("fault clock of", it, offset)
        elif kind == "stutter":
            for _ in range(5):
                it = b.nodes[r.choice(up())]
                it.send_signal(signal.SIGSTOP); sleep(r.uniform(.5, 1.5)); it.send_signal(signal.SIGCONT); sleep(r.uniform(0, .3))
        elif kind in ("wipe", "old"):
            b.kill(h)
            if kind == "old" and h not in copies:
                sh(f"cp -a /run/disk{h}/data /run/copy{h}"); copies.add(h)
            elif not state["lost"]:  # one at a time, until health ends with 0
                state["lost"] = True
                b.say("disk lost", h)
                sh(f"rm -rf /run/disk{h}/data" + (f" && cp -a /run/copy{h} /run/disk{h}/data" if kind == "old" else "") + f" && sync -f /run/disk{h}")
        elif kind == "drain" and state["draining"]:
            if ask(f"node drain {state['draining']} --cancel")[0] == 0: state["draining"] = None
        elif kind == "drain" and len(b.nodes) > 3: state["draining"] = h; ask(f"node drain {h}")
        elif kind in ("add", "drain") and len(b.nodes) < 6: b.add_host(len(b.nodes) + 1); b.start(len(b.nodes) + 1)
        elif kind == "canstop":
            sleep(0 if alone else 4)
            for hosts in [[h] + some[:1]] + [[h]] * 25:
                if ask("node can-stop " + " ".join(map(str, hosts)))[0] == 0:
                    for it in hosts: b.kill(it)
                    b.say("can stop", hosts)
                    begin = b.now(); sleep(7); row("U", begin, b.now(), hosts, ask("cluster health")[1].strip())
                    break
                sleep(.1)
        elif kind == "killworkers": clients[workers].kill(); clients[workers].wait()
        elif kind == "pauseworkers": clients[workers].send_signal(signal.SIGSTOP)
        elif kind == "pauseproducers": clients[r.choice(["producers", "ops"])].send_signal(signal.SIGSTOP)
        return kind, h, workers if "workers" in kind else f"workers{user - 101}" if kind in ("client", "halves") else "", b.now()

    for host in range(100, 104):
        b.add_host(host)
    client("asker")
    assert heals()
    for command in "topic create pay --lanes 4", "topic create short --lanes 2 --retention 4s":
        assert within(20, lambda command=command: (it := ask(command))[0] == 0 or "exists" in it[1])
    assert ask("groups")[0] == 0
    for name in HOSTS:
        name == "asker" or client(name)
    sleep(8)
    for h in b.nodes if "old" in kinds else ():
        b.nodes[h].send_signal(signal.SIGSTOP); sleep(.05); sh(f"cp -a /run/disk{h}/data /run/copy{h}"); copies.add(h)
        b.nodes[h].send_signal(signal.SIGCONT)
    healthy, end = True, b.now() + seconds
    while b.now() < end:
        begin, done, n = b.now(), [], 1 if hold else r.choice([1, 1, 1, 2, 2, 3])
        for i in range(n):
            done.append(fault(r.choice(kinds), i == 0))
            sleep(r.choice([0, .3, 1, 2.5]))
        sleep(hold or r.choice([0, .5, 1.5, 3, 7]))
        mended = b.now()
        restore()
        for kind, h, who, since in filter(None, done):
            row("F", begin, mended, kind, h, who, since, int(healthy and n == 1))
        if (healthy := r.random() < .6 or hold > 0) and not heals():
            break
        sleep(r.choice([0, .5, 2]))
    (out / "calm").touch()
    heals()
    finished = within(80, lambda: all((out / f"{it}.done").exists() for it in ("producers", "ops", "reader")))
    b.say("load ended", finished)

    def drained():
        status, text = ask("group list")
        return status == 0 and all(it["name"] == "idle" or it["overtaken"] or it["lag_messages"] + it["lag_seconds"] + it["unanswered_lanes"] == 0 for it in json.loads(text)) \
            and all('"parked":[]' in ask(f"group describe {it}")[1] for it in ("pay dl", "pay dlpass", "pay seekdl", "short dlpass"))
    if not within(60, lambda: drained() and drained(), 1):
        b.say("NOT DRAINED")
        for it in json.loads(ask("group list")[1]):
            if it["name"] != "idle" and it["lag_messages"] + it["lag_seconds"] + it["unanswered_lanes"]:
                print(b.cli(f"group describe {it['topic']} {it['name']}")[1], file=Path(out / "undrained.txt").open("a"))  # noqa: SIM115
        print(b.cli("lane tree pay")[1], file=Path(out / "undrained.txt").open("a"))  # noqa: SIM115
    b.say("drained")
    sleep(1)
    for name in HOSTS:
        name == "asker" or clients[name].kill()
    b.power_off(*up())
    restore()
    heals()
    row("Q", b.now(), b.now(), "N4", 1, 1, int(within(10, drained, 1) or (out / "undrained.txt").exists()), "progress outlasts a power cut")
    for topic in "pay", "pay-dl", "pay-dlpass":
        b.spawn(None, "final", "read", topic, "--json", "--seeds", b.seeds, stdout=Path(out / f"{topic}.final").open("w")).wait()  # noqa: SIM115
    for h in up():
        b.kill(h)
    sh(f"sed -i -E 's/:x+\"/:\"/' {out}/*.final {out}/reader.rows")
    return judge.main(out)


enter(main, 700)
