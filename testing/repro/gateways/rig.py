"""What the scripts share: a network namespace, a temporary folder, and Braid's programs as processes. It needs root."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent


class SetupError(Exception):
    pass


def need(condition, why):
    if not condition:
        raise SetupError(why)


def wait(condition, seconds, pause=0.25):
    """Whether it became true in time."""
    until = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > until:
            return False
        time.sleep(pause)
    return True


class Rig:
    def __init__(self, checkout, folder, control):
        self.checkout, self.folder, self.control = checkout, folder, control
        self.launcher = str(checkout / "braid")
        self.processes, self.figures, self.nodes = [], [], {}
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("BRAID_")}

    def start(self, name, *command, **options):
        with open(self.folder / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": self.env, **options}
            process = subprocess.Popen([str(it) for it in command], cwd=self.folder, start_new_session=True, **options)
        self.processes.append(process)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def rows(self, name, word):
        """The words after that one, in each whole line of the log that begins with it."""
        return [it.split()[1:] for it in self.log(name).split("\n")[:-1] if it.startswith(word + " ")]

    def run(self, *command, text="", check=True, seconds=60, **options):
        done = subprocess.run(
            [str(it) for it in command],
            check=False, **{"cwd": self.folder, "env": self.env, **options},
            input=text, text=True, capture_output=True, timeout=seconds,
        )
        need(not check or done.returncode == 0, f"{command} failed: {done.stdout[-500:]}{done.stderr[-1500:]}")
        return done

    def braid(self, *arguments, **options):
        return self.run(self.launcher, *arguments, **options)

    def cluster(self, *settings, nodes=3):
        """Node N listens on 127.0.0.N. Its group is 7400 + N, by which the firewall knows its sockets."""
        self.settings = ["--grpc", "on", "--kafka", "on", *settings]
        self.seeds, self.grpc, self.kafka = (
            ",".join(f"127.0.0.{n}:{port}" for n in range(1, nodes + 1)) for port in (7400, 9400, 10400)
        )
        marks = "".join(f"meta skgid {7400 + n} tcp dport 7400 ct mark set {n}; " for n in range(1, nodes + 1))
        self.nft(f"table ip rig {{ chain cut {{ }}; chain out {{ type filter hook output priority 0; {marks} jump cut; }}; }}")
        for n in range(1, nodes + 1):
            self.start_node(n, "--format", nodes)
        self.env["BRAID_SEEDS"] = self.seeds
        need(wait(lambda: self.braid("cluster", "init", check=False).returncode == 0, 60), "the cluster did not form")
        self.await_health()

    def start_node(self, n, *more):
        self.nodes[n] = self.start(
            f"node-{n}", self.launcher, "server", "--id", n, "--data", f"node-{n}", "--machine", f"m{n}", "--zone", f"z{n % 3}",
            "--listen", f"127.0.0.{n}:7400", "--seeds", self.seeds, *self.settings, *more, group=7400 + n,
        )

    def await_health(self):
        need(wait(lambda: self.braid("cluster", "health", check=False).returncode == 0, 60), "the cluster is not healthy")

    def nft(self, rules):
        self.run("nft", "-f", "-", text=rules + "\n")

    def cut_off(self, n, others=None):
        """From those nodes, or from all. Clients still reach it."""
        pairs = [pair for other in others or self.nodes if other != n for pair in ((n, other), (other, n))]
        self.nft("\n".join(f"add rule ip rig cut ct mark {a} ct original ip daddr 127.0.0.{b} drop" for a, b in pairs))

    def heal(self):
        self.nft("flush chain ip rig cut")

    def metric(self, n, pattern):
        text = urllib.request.urlopen(f"http://127.0.0.{n}:8400/metrics", timeout=10).read().decode()
        return sum(float(it.split()[-1]) for it in text.splitlines() if re.match(pattern, it))

    def python(self, name, program, *arguments, **options):
        """Starts a program that may import the checkout's Python package."""
        package = self.folder / "braid"
        if not package.exists():
            shutil.copytree(self.checkout / "clients/python/braid", package)
            self.run("protoc", "-I", self.checkout / "modules/grpc/src/main/protobuf", f"--python_out={package}", "braid.proto")
        (self.folder / f"run-{name}.py").write_text(program)
        return self.start(name, os.environ.get("PYTHON", "/usr/bin/python3"), "-u", f"run-{name}.py", *arguments, **options)

    def say(self, line):
        self.figures.append(line)

    def kill(self, process, how=signal.SIGKILL):
        try:
            if process.poll() is None:
                os.killpg(process.pid, how)
        except ProcessLookupError:
            pass
        process.wait()


def main(show, prepare=None, seconds=235):
    """`show` returns whether the bug showed. `prepare` runs first, while there is still a network."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["control"]) or not Path(sys.argv[1], "braid").is_file():
        print(f"usage: {sys.argv[0]} CHECKOUT [control]", file=sys.stderr)
        sys.exit(2)
    checkout = Path(sys.argv[1]).resolve()
    inside = "RIG_FOLDER" in os.environ
    folder = Path(os.environ.get("RIG_FOLDER") or tempfile.mkdtemp(prefix="braid-find-"))
    rig = Rig(checkout, folder, sys.argv[2:] == ["control"])
    status = 2
    for name in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(name, lambda *_: need(False, "stopped, or out of time"))
    try:
        if not inside:
            rig.braid("--version", seconds=600)  # It builds the checkout, if need be.
            if prepare:
                prepare(rig)
            rig.run("unshare", "-n", "true")
            env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
            command = ["unshare", "-n", sys.executable, "-B", sys.argv[0], str(checkout), *sys.argv[2:]]
            os.execvpe("unshare", command, {**env, "RIG_FOLDER": str(folder)})
        signal.alarm(seconds)
        rig.run("ip", "link", "set", "lo", "up")
        status = 1 if show(rig) else 0
    except SetupError as e:
        rig.say(f"could not set up: {e}")
    except BaseException:  # noqa: BLE001 - whatever went wrong, the status must not be 1.
        traceback.print_exc()
    finally:
        signal.alarm(0)
        for process in reversed(rig.processes):
            rig.kill(process)
        if "KEEP_LOGS_IN" in os.environ:
            os.makedirs(os.environ["KEEP_LOGS_IN"], exist_ok=True)
            for log in folder.glob("*.log"):
                shutil.copy(log, os.environ["KEEP_LOGS_IN"])
        shutil.rmtree(folder, ignore_errors=True)
    print({0: "Braid is right.", 1: "The bug shows.", 2: "No verdict."}[status], *rig.figures, sep="\n", flush=True)
    os._exit(status)
