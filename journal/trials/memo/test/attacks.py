"""Losses and stops of the memo, on real nodes. Each host has its own network and /dev/shm.

    python3 attacks.py CHECKOUT CASE [ARGS]

It needs root, iproute2 and nftables. journal/resuming.md lists the cases.
"""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from time import sleep

if not os.environ.get("INSIDE"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--mount-proc",
            "--kill-child",
            sys.executable,
            "-B",
            *sys.argv,
        ],
        dict(os.environ, INSIDE="1"),
    )
REL, CASE, ARGS = sys.argv[1], sys.argv[2], sys.argv[3:]


def exe(rel):
    return f"{rel}/braid"


OUT = Path(tempfile.mkdtemp(prefix="memo-logs-"))
T0 = time.time()
P = {}
cur = {"rel": REL, "flags": [], "zones": 0}


def say(*a):
    print(f"{time.time() - T0:6.1f}", *a, flush=True)


def sh(c):
    return subprocess.run(
        c, shell=True, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


sh(
    "mount -t tmpfs none /run && mount -t tmpfs none /dev/shm && ip link set lo up && ip link add br0 type bridge && ip address add 10.0.0.254/24 dev br0 && ip link set br0 address 02:00:00:00:00:fe up && nft 'add table bridge f; add chain bridge f d { type filter hook forward priority 0; }'"
)


def addr(*hs):
    return ",".join(f"10.0.0.{h}:7400" for h in hs)


def data(h):
    return f"/run/d{h}"


def host(h):
    if not os.path.exists(f"/run/shm{h}"):
        sh(
            f"ip netns add h{h} && ip link add v{h} type veth peer name eth0 netns h{h} && ip link set v{h} master br0 up && ip -n h{h} address add 10.0.0.{h}/24 dev eth0 && ip -n h{h} link set eth0 up && ip -n h{h} link set lo up && mkdir /run/shm{h} && mount -t tmpfs none /run/shm{h}"
        )


def listens(h):
    with socket.socket() as s:
        s.settimeout(0.5)
        return s.connect_ex((f"10.0.0.{h}", 7400)) == 0


def within(t, f, p=0.05):
    e = time.time() + t
    while not (r := f()) and time.time() < e:
        sleep(p)
    return r


def start(*hs, id=None, flags=(), rel=None, wait=True, seeds=(1, 2, 3)):
    for h in hs:
        host(h)
        z = [f"--zone=z{(id or h) % cur['zones']}"] if cur["zones"] else []
        P[h] = subprocess.Popen(
            [
                "nsenter",
                f"--net=/run/netns/h{h}",
                "unshare",
                "-m",
                "sh",
                "-c",
                f'mount --bind /run/shm{h} /dev/shm && exec "$@"',
                "-",
                exe(rel or cur["rel"]),
                "server",
                f"--id={id or h}",
                f"--listen={addr(h)}",
                f"--http=10.0.0.{h}:7480",
                "--insecure=true",
                f"--machine=m{h}",
                f"--seeds={addr(*seeds)}",
                f"--data={data(h)}",
                *z,
                *cur["flags"],
                *flags,
            ],
            env=dict(
                os.environ,
                JAVA_OPTS="-Xmx500m -XX:TieredStopAtLevel=1 -XX:-UsePerfData",
            ),
            stdout=(OUT / f"{h}.log").open("a"),
            stderr=subprocess.STDOUT,
        )
    if wait:
        for h in hs:
            within(60, lambda h=h: P[h].poll() is not None or listens(h), 0.01)
    say("started", hs, [P[h].poll() for h in hs if P[h].poll() is not None] or "")


def kill(*hs, how=signal.SIGKILL):
    for h in hs:
        P[h].send_signal(how)
    for h in hs:
        P.pop(h).wait()
    say(how.name, hs)


def term(*hs):
    kill(*hs, how=signal.SIGTERM)


def pause(h):
    P[h].send_signal(signal.SIGSTOP)
    sleep(0.3)


def wake(h):
    P[h].send_signal(signal.SIGCONT)


def reboot(*hs):  # a new boot: no memory, and another origin
    for h in hs:
        sh(
            f"rm -f /run/shm{h}/*; if [ -d {data(h)} ]; then touch {data(h)}/.l2 && mv {data(h)}/.l2 {data(h)}/.lock; fi"
        )


def power(*hs):
    kill(*hs)
    reboot(*hs)


def memos(h):
    return len(os.listdir(f"/run/shm{h}"))


def net(*cuts):
    s = lambda hs: "{ " + ", ".join(f"10.0.0.{h}" for h in hs) + " }"
    sh(
        "nft 'flush chain bridge f d; "
        + "".join(
            f"add rule bridge f d ip saddr {s(a)} ip daddr {s(b)} drop; "
            for x, y in cuts
            for a, b in ((x, y), (y, x))
        )
        + "'"
    )
    say("cuts", cuts)


def cli(c, seeds=None, on=None, input=None, rel=None):
    r = subprocess.run(
        [
            *(["nsenter", f"--net=/run/netns/h{on}"] if on else []),
            exe(rel or cur["rel"]),
            *c.split(),
            *(
                []
                if seeds == []
                else ["--seeds", addr(*(seeds or ([on] if on else P)))]
            ),
        ],
        input=input,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        timeout=200,
        check=False,
        env=dict(
            os.environ, JAVA_OPTS="-Xmx400m -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
        ),
    )
    return r.returncode, r.stdout


def do(c, **k):
    r = cli(c, **k)
    say("braid", c, "->", r[0], r[1].strip()[:2500])
    return r[0]


def heals(t=40, **k):
    r = within(t, lambda: cli("cluster health --timeout 3s", **k)[0] == 0, 1)
    say("healthy" if r else "NOT HEALTHY")
    return r


def get(h, path):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://10.0.0.{h}:7480{path}", timeout=3)
            .read()
            .decode()
        )
    except urllib.error.HTTPError as e:
        return f"{e.code} " + e.read().decode()
    except OSError as e:
        return f"ERR {e}"


ACKED = {}


def send(tag, t=10, n=120, **k):
    o = cli(
        f"produce orders --json --deadline {t}s",
        input="".join(
            json.dumps({"key": f"m{i}", "value": f"{tag}-{i}"}) + "\n" for i in range(n)
        ),
        **k,
    )[1]
    m = re.search(r'"saved":(\d+)', o)
    ACKED[tag] = int(m[1]) if m else 0
    say("sent", tag, ACKED[tag])
    return ACKED[tag]


def verify(**k):
    o = cli(f"consume orders --group g{int(time.time())} --idle 6s", **k)[
        1
    ].splitlines()
    got = {t: len({line for line in o if line.startswith(t + "-")}) for t in ACKED}
    say(
        "RESULT",
        "MISSING" if any(got[t] < ACKED[t] for t in ACKED) else "all kept",
        "acked",
        ACKED,
        "read",
        got,
        "repeats",
        len(o) - len(set(o)),
    )


def found(n=3):
    start(*range(1, n + 1), flags=[f"--format={n}"])
    assert heals(90)
    assert cli("topic create orders --lanes 10 --splitting off --timeout 30s")[0] == 0
    assert send("early", 30) == 120


def putback():
    """A's folder and memo files are copied while it runs, and later put back. One old disk, one cut."""
    found()
    kill(3)
    sleep(19)
    send("outage")
    sleep(2)
    pause(1)
    sh("cp -a /run/d1 /run/copy; cp -a /run/shm1 /run/memocopy")
    wake(1)
    say("memos", memos(1))
    start(3)
    heals()
    net(([2], [1, 3]))
    sleep(5)
    send("late", 20, on=3)
    kill(1)
    sh("cd /run/d1 && rm -rf * && cp -a /run/copy/* .")
    if "control" not in ARGS:
        sh("cp -a /run/memocopy/. /run/shm1")
    net(([3], [1, 2]))
    start(1)
    sleep(8)
    send("aside", on=1)
    net()
    sleep(5)
    for h in list(P):
        if P[h].poll() is not None:
            say("node ended", h)
            start(h)
    heals(20)
    verify()


def stale():
    found()
    net(([3, 4], [1, 2]))
    sleep(6)
    send("outage", on=1)
    term(1)
    say("memos", memos(1))
    sh("cp -a /run/d1 /run/d4")
    start(4, id=1)
    sleep(3)
    do(f"node vouch {addr(4)} --reason moved", on=4)
    sleep(2)
    say(get(4, "/ready"))
    start(1)
    sleep(4)
    send("X", on=1)
    term(2)
    net(([1], [2, 3, 4]), ([2], [3]))
    start(2)
    if "cut" in ARGS:
        for _ in range(
            12
        ):  # the two take turns, so that B can be frozen just after its first answer
            P[2].send_signal(signal.SIGSTOP)
            sleep(0.1)
            wake(4)
            sleep(0.5)
            if 'role="waiting"} 4' not in (m := get(4, "/metrics")):
                say(re.findall(r"braid_replicas{.*", m))
                break
            pause(4)
            wake(2)
            sleep(0.5)
    P[2].send_signal(signal.SIGSTOP)
    wake(4)
    sleep(8)
    say(get(4, "/ready"))
    send("Y", on=4)
    wake(2)
    sleep(3)
    do("cluster health", on=3)
    kill(1)
    net()
    sleep(5)
    for h in list(P):
        if P[h].poll() is not None:
            say("node ended", h)
            start(h, id=1 if h == 4 else h)
    if not heals(25):
        do("cluster health")
    verify()


def emptyvouch():
    """B is cut off and replaced by an empty disk. A moved. One list vouch, with no --stopped."""
    found()
    net(([3, 4, 5], [1, 2]))
    sleep(6)
    send("outage", on=1)
    term(1)
    sh("cp -a /run/d1 /run/d4")
    pause(3)
    start(4, id=1)
    start(
        5, id=2, seeds=(4, 5, 3), flags=["--trust-disk=true"] if "trust" in ARGS else []
    )
    sleep(8)
    do(f"node vouch {addr(4)} --reason moved", on=4)
    do(f"node vouch {addr(5)} --reason empty", on=4)
    sleep(3)
    wake(3)
    sleep(6)
    send("X", on=4)
    do("cluster health", on=3)
    start(1)
    sleep(5)
    send("Y", on=1)
    kill(1, 2)
    net()
    heals(15)
    verify()


def twocopies():
    """B is cut off and its folder copied; A is replaced by an empty disk. The old A then starts again."""
    found()
    net(([3, 4, 5], [1, 2]))
    sleep(6)
    send("outage", on=1)
    term(1)
    sleep(3)
    pause(2)
    sh("cp -a /run/d2 /run/d5")
    wake(2)
    start(4, id=1)
    start(5, id=2)
    heals(30, on=3)
    send("X", on=3)
    start(1)
    sleep(5)
    send("Y", on=1)
    kill(1, 2)
    net()
    heals(15)
    verify()


def end():
    if heals(30):
        say("RESULT healed by itself")
    else:
        o = cli("cluster health")[1]
        say("RESULT needs an operator\n" + o)
        if m := re.search(r"braid (node vouch .*)", o):
            do(m[1])
            heals(20) or do("cluster health")
    send("late")
    verify()


def staggered():
    found()
    term(3)
    sleep(2)
    term(2)
    sleep(2)
    term(1)
    reboot(1, 2, 3)
    if "wipe" in ARGS:
        sh("rm -rf /run/d1")
    if "restore" in ARGS:
        do("cluster restore --help", seeds=[])
    start(1, 2, 3)
    end()


def twoout2():
    found()
    net(([3], [1, 2]))
    sleep(6)
    term(1)
    net()
    sleep(5)
    send("mid")
    power(2)
    start(1, 2)
    end()


def inturn():
    found()
    kill(3)
    sleep(1)
    for i in range(3):
        for h in 1, 2:
            term(h)
            start(h)
            send(f"t{i}{h}")
    term(1, 2)
    start(1, 2)
    send("both")
    do("cluster health")
    start(3)
    end()


def restore():
    found()
    term(3)
    sleep(4)
    term(2)
    sleep(2)
    term(1)
    say([memos(h) for h in (1, 2, 3)])
    sh("for n in 1 2 3; do cp -a /run/d$n /run/b$n; done")
    start(1, 2, 3)
    heals()
    send("after")
    del ACKED["after"]
    power(1, 2, 3)
    sh("rm -rf /run/d?")
    id = ""
    for h in ARGS:
        sh(f"cp -a /run/b{h} /run/d{h}")
        o = cli(f"cluster restore {id} /run/d{h}", seeds=[])[1]
        say(o)
        id = id or re.search(r"--id [-\w]+", o)[0]
    start(1, 2, 3)
    if not heals(30):
        do("cluster health")
    verify()


globals()[CASE]()
