"""What the scripts share: nodes on loopback, in namespaces of the script's own. It takes root."""
import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

if len(sys.argv) < 2:
    print("usage: SCRIPT CHECKOUT [control]"); sys.exit(2)
if not os.environ.get("INSIDE"):
    flags = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if subprocess.run(flags + ["true"], check=False).returncode: sys.exit(2)
    os.execvpe("unshare", flags + [sys.executable, "-B"] + sys.argv, {**os.environ, "INSIDE": "1"})

BRAID = os.path.join(os.path.realpath(sys.argv[1]), "braid")
CONTROL = sys.argv[2:3] == ["control"]
HERE = os.path.dirname(os.path.realpath(__file__))
WORK = tempfile.mkdtemp()
SEEDS = ",".join(f"127.0.0.1:{7400 + n}" for n in (1, 2, 3))
os.environ["JAVA_OPTS"] = "-Xmx600m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3 -XX:-UsePerfData -Dio.netty.machineId=02:00:00:00:00:01"
nodes, mounts, began = {}, [], time.monotonic()

def say(*words): print(f"{time.monotonic() - began:5.0f} s ", *words, flush=True)
def sh(command): return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout
def give_up(why): say("cannot tell:", why); sys.exit(2)

@atexit.register
def clean():
    for n in list(nodes): stop(n)
    for path in reversed(mounts): subprocess.run(["umount", "-l", path], check=False)
    shutil.rmtree(WORK, ignore_errors=True)

def failed(*error): traceback.print_exception(*error); clean(); os._exit(2)
sys.excepthook = failed

def start(n, *flags, under=()):
    """Each node has a group of its own, by which the firewall knows its packets."""
    nodes[n] = subprocess.Popen(
        [*under, BRAID, "server", "--id", str(n), "--listen", f"127.0.0.1:{7400 + n}", "--machine", f"m{n}",
         "--seeds", SEEDS, "--data", f"{WORK}/{n}/data", *map(str, flags)],
        stdout=Path(f"{WORK}/{n}.log").open("a"), stderr=subprocess.STDOUT, group=1000 + n)  # noqa: SIM115

def stop(n, how=signal.SIGKILL):
    node = nodes.pop(n); node.send_signal(how); node.wait()

def ask(*words, text=None, seeds=SEEDS, limit=90):
    with tempfile.TemporaryFile("w+") as out:  # `consume` refuses a pipe.
        done = subprocess.run([BRAID, *map(str, words), "--seeds", seeds], input=text or "", stdout=out, stderr=subprocess.PIPE, text=True, timeout=limit, check=False)
        out.seek(0)
        done.stdout = out.read()
    return done

def must(*words, **more):
    answer = ask(*words, **more)
    if answer.returncode: give_up(f"{words}: {answer.stderr}")
    return answer.stdout

def within(seconds, test, pause=0.5):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end: time.sleep(pause)
    return result

def healthy(seconds=60, *more): return within(seconds, lambda: ask("cluster", "health", *more).returncode == 0)

def found(count, *flags):
    for n in range(1, count + 1): start(n, "--format", count, *flags)
    healthy() or give_up("no cluster")

def lines(first, last, pad=0):
    return "".join('{{"key":"k{}","value":"{}{}"}}\n'.format(i, i, " " * pad) for i in range(first, last + 1))

def cut(one, others):
    """Drops the packets between these nodes. Clients reach them all."""
    for a, b in [(one, n) for n in others] + [(n, one) for n in others]:
        sh(f"nft 'add rule ip faults cuts ct mark {a} tcp dport {7400 + b} drop; add rule ip faults cuts ct mark {a} tcp sport {7400 + b} drop'")

def mend(): sh("nft flush chain ip faults cuts")
def leader_of(log): return json.loads(ask("cluster", "health", "--json").stdout)["logs"][log]["leader"]

sh("ip link set lo up")
sh("nft 'add table ip faults; add chain ip faults marks { type filter hook output priority 0; }; add chain ip faults cuts { type filter hook input priority 0; }'")
for n in range(1, 7): sh(f"nft add rule ip faults marks ct state new meta skgid {1000 + n} ct mark set {n}")
sh(f"{BRAID} --version")

def side(*words):
    return subprocess.Popen([BRAID, "java", f"{HERE}/Side.java", SEEDS, *map(str, words)], stdout=Path(f"{WORK}/side.log").open("w"), stderr=subprocess.DEVNULL)

def ended(): return {n: node.poll() for n, node in nodes.items() if node.poll() is not None}
