"""What the scripts share: namespaces, a temporary folder, and Braid's programs as processes."""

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

processes, figures = [], []
CONTROL = sys.argv[2:] == ["control"]
BRAID = str(Path(sys.argv[1]).resolve() / "braid") if len(sys.argv) > 1 else ""
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("BRAID_", "AWS_"))}
ENV = {k: v for k, v in ENV.items() if not k.lower().endswith("_proxy")}
ENV.setdefault("JAVA_OPTS", "-Xmx600m -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Dio.netty.machineId=02:00:00:00:00:01")
HERE = Path(__file__).resolve().parent

# A handler for `consume --exec`. It appends what it handles to a file, and calls one sub-key poison.
HANDLER = """
import json, sys
out = open(sys.argv[1], "a", buffering=1)
for line in sys.stdin:
    m = json.loads(line)
    if m["sub_key"] in sys.argv[2:]:
        print(m["id"], "poison", "bad", flush=True)
    else:
        out.write(line)
        print(m["id"], flush=True)
"""


class SetupError(Exception):
    pass


def need(condition, why):
    if not condition:
        raise SetupError(why)


def say(*words):
    figures.append(" ".join(map(str, words)).replace(os.getcwd() + "/", ""))
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), figures[-1], flush=True)


def wait(condition, seconds, pause=0.3):
    until = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > until:
            break
        time.sleep(pause)
    return result


def start(name, *command, **options):
    with open(f"{name}.log", "ab") as out:
        options = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, "env": ENV, **options}
        processes.append(subprocess.Popen(list(map(str, command)), start_new_session=True, **options))
    return processes[-1]


def stop(process, how=signal.SIGKILL):
    if process.poll() is None:
        os.killpg(process.pid, how)
    process.wait()


def log(name):
    return Path(f"{name}.log").read_text(errors="replace")


def last(text):
    return (text.strip().splitlines() or [""])[-1]


def run(*command, text="", check=True, seconds=90):
    with tempfile.TemporaryFile("w+") as out:  # `consume` refuses a pipe.
        done = subprocess.run(list(map(str, command)), env=ENV, input=text, text=True, stdout=out, stderr=subprocess.PIPE, timeout=seconds, check=False)
        out.seek(0)
        done.stdout = out.read()
    need(not check or done.returncode == 0, f"{command[1:]} failed: {done.stdout[-300:]}{done.stderr[-900:]}")
    return done


def messages(text):
    return [json.loads(it) for it in text.splitlines() if '"value"' in it]


def values(text):
    return [it["value"] for it in messages(text)]


class Site:
    """A cluster. Node N listens on 127.0.SITE.N:7400, and its sockets have the group 7000 + 10 * SITE + N."""

    def __init__(self, number=1, nodes=3, flags=(), secure=False, heaps=None, rules=""):
        self.number, self.flags, self.secure, self.heaps = number, flags, secure, heaps or {}
        self.seeds = ",".join(self.address(n) for n in range(1, nodes + 1))
        self.nodes, self.at = {}, ["--seeds", self.seeds]
        if secure:
            hosts = [f"--node={n}=127.0.{number}.{n}" for n in range(1, nodes + 1)]
            run(BRAID, "credentials", "--dir", f"keys-{number}", *hosts, "--token=shop")
            for n in range(1, nodes + 1):
                Path(f"keys-{number}/{n}.rules").write_text(Path(f"keys-{number}/access.rules").read_text() + rules)
            self.at += ["--credentials", f"keys-{number}/admin"]
        for n in range(1, nodes + 1):
            self.start(n, "--format", nodes)
        need(wait(lambda: self.do("cluster", "init", check=False).returncode == 0, 60), "no cluster formed")

    def address(self, n):
        return f"127.0.{self.number}.{n}:7400"

    def start(self, n, *more, id=None):
        name, keys = f"node-{self.number}-{n}", f"keys-{self.number}"
        if self.secure:
            more += ("--credentials", f"{keys}/node-{n}", "--access", f"{keys}/{n}.rules")
        self.nodes[n] = start(
            name, BRAID, "server", "--id", id or n, "--data", name, "--machine", f"m{n}", "--listen", self.address(n),
            "--seeds", self.seeds, *self.flags, *more, group=7000 + 10 * self.number + n,
            env={**ENV, "BRAID_DISK_RESERVE_BYTES": str(128 << 20), "JAVA_OPTS": ENV["JAVA_OPTS"] + " " + self.heaps.get(n, "")},
        )

    def folder(self, n):
        return Path(f"node-{self.number}-{n}")

    def stop(self, *which, how=signal.SIGKILL):
        self.signal(how, *which)
        for n in which:
            self.nodes[n].wait()

    def signal(self, how, *which):
        for n in which:
            self.nodes[n].send_signal(how)

    def snapshot(self, *which):
        """Copies running nodes' folders at one instant, as a snapshot of their disks does."""
        self.signal(signal.SIGSTOP, *which)
        time.sleep(0.05)
        for n in which:
            run("cp", "-a", "--sparse=always", self.folder(n), f"snapshot-{n}")
        self.signal(signal.SIGCONT, *which)

    def go_back(self, *which):
        for n in which:
            shutil.rmtree(self.folder(n))
            os.rename(f"snapshot-{n}", self.folder(n))

    def healthy(self, seconds=60):
        return wait(lambda: self.do("cluster", "health", check=False).returncode == 0, seconds)

    def ask(self, *words):
        return [json.loads(it) for it in self.do(*words, "--json", check=False).stdout.splitlines()]

    def read(self, topic, *more):
        return values(self.do("read", topic, "--json", *more).stdout)

    def do(self, *words, **options):
        return run(BRAID, *words, *self.at, **options)

    def spawn(self, name, *words, **options):
        return start(name, BRAID, *words, *self.at, **options)

    def produce(self, topic, some, sub_key=None):
        """Each value goes to one of 100 sub-keys in turn, or all to the given one."""
        lines = (
            json.dumps({"key": "m" if sub_key else f"m{i % 20}", "sub_key": sub_key or f"o{i % 100}", "value": it})
            for i, it in enumerate(some)
        )
        self.do("produce", topic, "--json", text="\n".join(lines) + "\n")

    def producer(self, name, topic, *more):
        """A producer that runs on. Give it values with its `send`."""
        process = self.spawn(name, "produce", topic, "--json", *more, stdin=subprocess.PIPE, text=True)

        def send(some):
            for i, it in enumerate(some):
                print(json.dumps({"key": f"m{i % 20}", "sub_key": f"o{i % 100}", "value": it}), file=process.stdin)
            process.stdin.flush()

        process.send = send
        return process

    def consume(self, topic, group, *more, idle="3s"):
        return values(self.do("consume", topic, "--group", group, "--json", "--idle", idle, *more).stdout)

    def worker(self, name, topic, group, *poison):
        """What it handles goes to NAME.jsonl."""
        Path("handler.py").write_text(HANDLER)
        Path(f"{name}.jsonl").touch()
        program = " ".join([sys.executable, "handler.py", f"{name}.jsonl", *poison])
        return self.spawn(name, "consume", topic, "--group", group, "--exec", program)

    def archive(self, name, topic, place):
        copier = self.spawn(name, "archive", "run", topic, "--archive", place)
        need(wait(lambda: "archiving" in log(name), 40), "no copier started: " + log(name))
        return copier

    def mirror(self, name, topic, to):
        copier = start(name, BRAID, "mirror", "run", topic, "--from", self.seeds, "--to", to.seeds)
        need(wait(lambda: "mirroring" in log(name), 40), "no copier started: " + log(name))
        return copier

    def switch(self, topic, to, *more):
        return run(BRAID, "mirror", "switch", topic, "--from", self.seeds, "--to", to.seeds, *more, check=False)


def drop(*matches):
    """Drops the packets that match, until `mend`."""
    rules = "".join(f"{it} drop\n" for it in matches)
    run("nft", "-f", "-", text=f"table ip cuts {{ chain out {{ type filter hook output priority 0;\n{rules}}}\n}}\n")


def flip(file):
    """Flips one bit in the middle, in place."""
    with open(file, "r+b") as it:
        old = it.read()
        it.seek(len(old) // 2)
        it.write(bytes([old[len(old) // 2] ^ 1]))


def mend():
    run("nft", "flush", "ruleset")


def python(name, program, *arguments, **options):
    """Starts a program that may import the checkout's Python package."""
    checkout = Path(BRAID).parent
    if not os.path.exists("braid"):
        shutil.copytree(checkout / "clients/python/braid", "braid")
        run("protoc", "-I", checkout / "modules/grpc/src/main/protobuf", "--python_out=braid", "braid.proto")
    Path(f"run-{name}.py").write_text(program)
    return start(name, sys.executable, "-u", f"run-{name}.py", *arguments, **options)


def mount_disk():
    """An ext4 file system of its own at `disk`. It goes with the script's namespace."""
    if not os.path.exists("disk"):
        os.mkdir("disk")
        run("mkfs.ext4", "-q", "disk.img", "64M")
    run("mount", "-o", "loop", "disk.img", "disk")


def cut_power(*users):
    """Stops that file system with no flush, kills its users, and mounts it again."""
    run("xfs_io", "-x", "-c", "shutdown", "disk")
    for it in users:
        stop(it)
    run("umount", "disk")
    mount_disk()


def named(prefix, count):
    return [f"{prefix}-{i}" for i in range(count)]


def main(show, seconds=240):
    """`show` returns whether the bug showed."""
    if not os.path.isfile(BRAID):
        print(f"usage: {sys.argv[0]} CHECKOUT [control]", file=sys.stderr)
        sys.exit(2)
    if "INSIDE" not in os.environ:
        if subprocess.run([BRAID, "--version"], check=False).returncode or subprocess.run(["unshare", "-n", "-m", "true"], check=False).returncode:
            sys.exit(2)
        os.environ["INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
    folder, status = tempfile.mkdtemp(prefix="braid-find-"), 2
    os.chdir(folder)
    for name in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(name, lambda *_: need(False, "stopped, or out of time"))
    try:
        signal.alarm(seconds)
        run("ip", "link", "set", "lo", "up")
        status = 1 if show() else 0
    except SetupError as e:
        say("could not set up:", e)
    except BaseException:  # noqa: BLE001 - whatever went wrong, the status must not be 1.
        traceback.print_exc()
    finally:
        signal.alarm(0)
        for process in reversed(processes):
            stop(process)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for it in Path().glob("*.log"):
                shutil.copy(it, os.environ["KEEP_LOGS"])
        shutil.rmtree(folder, ignore_errors=True)
    print({0: "Braid is right.", 1: "The bug shows.", 2: "No verdict."}[status], flush=True)
    if not os.environ.get("VERBOSE"):
        print(*figures, sep="\n", flush=True)
    os._exit(status)
