"""What the scripts share: a network namespace, a temporary folder, nodes and commands."""
import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
if len(sys.argv) < 2:
    print("usage: SCRIPT CHECKOUT [control]")
    sys.exit(2)
if not os.environ.get("INSIDE_NAMESPACE"):
    if subprocess.run(["unshare", "--net", "--mount", "true"], check=False).returncode:
        sys.exit(2)
    os.environ["INSIDE_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B"] + sys.argv)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

CHECKOUT = os.path.realpath(sys.argv[1])
BRAID = CHECKOUT + "/braid"
HERE = os.path.dirname(os.path.realpath(sys.argv[0]))
CONTROL = sys.argv[2:3] == ["control"]
WORK = tempfile.mkdtemp(prefix="braid-")
BEGAN = time.time()
SEEDS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
os.chdir(WORK)
os.environ["JAVA_OPTS"] = "-Xmx600m -XX:TieredStopAtLevel=1 -Dio.netty.machineId=02:00:00:00:00:01"
children, nodes = [], {}


@atexit.register
def clean_up():
    for child in children:
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
    os.chdir("/")
    if os.environ.get("KEEP"):
        print("kept", WORK)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


def say(*words):
    print("%5.1f s " % (time.time() - BEGAN), *words, flush=True)


def give_up(why):
    say("could not set up:", why)
    sys.exit(2)


def on_error(*error):
    sys.__excepthook__(*error)
    clean_up()
    os._exit(2)


sys.excepthook = on_error
for each in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
    signal.signal(each, lambda *_: give_up("interrupted, or out of time"))
signal.alarm(int(os.environ.get("LIMIT", "280")))


def spawn(command, log, **more):
    more.setdefault("stdout", Path(log).open("a"))  # noqa: SIM115
    more.setdefault("stdin", subprocess.DEVNULL)
    child = subprocess.Popen(list(map(str, command)), stderr=Path(log).open("a"), start_new_session=True, **more)  # noqa: SIM115
    children.append(child)
    return child


def start(node, *flags, braid=BRAID, data=None, seeds=SEEDS, at=None):
    """Each node has a group ID of its own, by which `cut` knows its sockets."""
    nodes[node] = spawn(
        [braid, "server", "--id", node, "--listen", f"127.0.0.1:{7400 + (at or node)}", "--machine", f"m{node}",
         "--seeds", seeds, "--data", data or f"data-{node}", *flags],
        f"node-{node}.log", group=2000 + node)


def stop(*which, how=signal.SIGTERM):
    for node in which:
        nodes[node].send_signal(how)
    for node in which:
        nodes.pop(node).wait()


def run(*words, stdin="", braid=BRAID, seeds=SEEDS, limit=100):
    command = [braid, *map(str, words)] + (["--seeds", seeds] if seeds else [])
    with tempfile.TemporaryFile("w+") as out:  # `consume` refuses a pipe.
        try:
            done = subprocess.run(command, input=stdin, stdout=out, stderr=subprocess.PIPE, text=True, timeout=limit, check=False)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(command, 124, "", "timed out")
        out.seek(0)
        done.stdout = out.read()
    done.text = (done.stdout + done.stderr).strip()
    return done


def must(*words, **more):
    done = run(*words, **more)
    if done.returncode:
        give_up("{}: {}".format(" ".join(map(str, words)), done.text[-800:]))
    return done


def ask(*words, **more):
    return json.loads(run(*words, "--json", **more).stdout)


def healthy(*flags, within=90, **more):
    end = time.time() + within
    while True:
        done = run("cluster", "health", *flags, **more)
        if done.returncode == 0 or time.time() > end:
            healthy.last = done.text
            return done.returncode == 0
        time.sleep(0.5)


SMALL = ("--segment-bytes", "4MiB", "--disk-reserve-bytes", "16MiB")


def found(count, *flags, client=(), braid=BRAID):
    must("--version", seeds=None, limit=250, braid=braid)
    for node in range(1, count + 1):
        start(node, "--format", count, *[str(it).replace("{}", str(node)) for it in flags], braid=braid)
    if not healthy(*client, braid=braid):
        give_up("no cluster: " + healthy.last)


def lines(first, last, key=lambda n: f"k{n}", sub_key=lambda n: "s", value=str):
    return "".join(json.dumps({"key": key(n), "sub_key": sub_key(n), "value": value(n)}) + "\n"
                   for n in range(first, last + 1))


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def cut(one, other):
    """Drops what each of two nodes sends on the connections that it has dialled to the other."""
    nft("table inet cuts { chain out { type filter hook output priority 0;\n"
        f"meta skgid {2000 + one} tcp dport {7400 + other} ct mark set 1\nmeta skgid {2000 + other} tcp dport {7400 + one} ct mark set 1\nct mark 1 drop\n}}\n}}\n")


def mend():
    nft("flush ruleset\n")


ADMIN = ("--credentials", "keys/admin")


def found_securely(count, tokens, rules, *flags, small=True):
    """Each of `tokens` gets a folder in keys/."""
    must("credentials", "--dir", "keys", *[f"--node={n}=127.0.0.1" for n in range(1, count + 1)],
         *["--token=" + name for name in tokens], seeds=None, limit=250)
    with open("keys/access.rules", "a") as file:
        file.write(rules)
    found(count, *(SMALL if small else ()), "--credentials", "keys/node-{}", "--access", "keys/access.rules", *flags, client=ADMIN)


def logs():
    return [line for node in sorted(nodes) for line in Path(f"node-{node}.log").read_text().splitlines()]
