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
    def __init__(self, checkout, folder):
        self.checkout, self.folder = checkout, folder
        self.launcher = str(checkout / "braid")
        self.processes, self.figures = [], []
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("BRAID_", "AWS_", "GRPC_", "PG")) and not name.lower().endswith("_proxy")
        }
        self.env.update(
            AWS_EC2_METADATA_DISABLED="true",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_REGION="us-east-1",
            AWS_ENDPOINT_URL="http://127.0.0.1:9000",
        )

    def start(self, name, *command, **options):
        with open(self.folder / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": self.env, **options}
            process = subprocess.Popen([str(it) for it in command], cwd=self.folder, start_new_session=True, **options)
        self.processes.append(process)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def last_line(self, name):
        return self.plain((self.log(name).strip().splitlines() or [""])[-1])

    def plain(self, text):
        return text.strip().replace(f"{self.folder}/", "")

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
        """Node N listens on 127.0.0.N:7400. Its group is 7400 + N, by which a firewall can know its sockets."""
        self.seeds = ",".join(f"127.0.0.{n}:7400" for n in range(1, nodes + 1))
        self.nodes = [
            self.start(
                f"node-{n}", self.launcher, "server", "--id", n, "--data", f"node-{n}", "--machine", f"m{n}",
                "--listen", f"127.0.0.{n}:7400", "--seeds", self.seeds, "--format", nodes, *settings,
                group=7400 + n,
            )
            for n in range(1, nodes + 1)
        ]
        self.env["BRAID_SEEDS"] = self.seeds
        need(wait(lambda: self.braid("cluster", "init", check=False).returncode == 0, 60), "the cluster did not form")

    def produce(self, topic, values):
        lines = (json.dumps({"key": f"m{i % 50}", "sub_key": f"o{i}", "value": it}) for i, it in enumerate(values))
        self.braid("produce", topic, "--json", text="\n".join(lines) + "\n")

    def read(self, topic, *arguments, check=True):
        done = self.braid("read", topic, "--json", *arguments, check=check)
        return [json.loads(it)["value"] for it in done.stdout.splitlines() if '"value"' in it], done

    def python_client(self):
        """Lets later programs import the checkout's Python package."""
        package = self.folder / "lib" / "braid"
        shutil.copytree(self.checkout / "clients/python/braid", package)
        protos = self.checkout / "modules/grpc/src/main/protobuf"
        self.run("protoc", "-I", protos, f"--python_out={package}", "braid.proto")
        self.env["PYTHONPATH"] = str(package.parent)
        return os.environ.get("PYTHON", "/usr/bin/python3")

    def say(self, line):
        self.figures.append(line)

    def kill(self, process, how=signal.SIGKILL):
        try:
            if process.poll() is None:
                os.killpg(process.pid, how)
        except ProcessLookupError:
            pass
        process.wait()


def main(show, prepare=None):
    """`show` returns whether the bug showed. `prepare` runs first, while there is still a network."""
    if len(sys.argv) != 2 or not Path(sys.argv[1], "braid").is_file():
        print(f"usage: {sys.argv[0]} CHECKOUT", file=sys.stderr)
        sys.exit(2)
    checkout = Path(sys.argv[1]).resolve()
    inside = "RIG_FOLDER" in os.environ
    rig = Rig(checkout, Path(os.environ.get("RIG_FOLDER") or tempfile.mkdtemp(prefix="braid-find-")))
    status = 2
    for name in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(name, lambda *_: need(False, "stopped, or out of time"))
    try:
        if not inside:
            rig.braid("--version", seconds=600, env=os.environ)  # It builds the checkout, if need be.
            if prepare:
                prepare(rig)
            rig.run("unshare", "-n", "-m", "true")
            os.environ["RIG_FOLDER"] = str(rig.folder)
            os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", sys.argv[0], str(checkout)])
        signal.alarm(235)
        rig.run("ip", "link", "set", "lo", "up")
        status = 1 if show(rig) else 0
    except SetupError as e:
        rig.say(f"could not set up: {e}")
    except BaseException:  # noqa: BLE001 - whatever went wrong, the status must not be 1.
        traceback.print_exc()
    finally:
        signal.alarm(0)
        for process in reversed(rig.processes):
            rig.kill(process, getattr(process, "ends_by", signal.SIGKILL))
        shutil.rmtree(rig.folder, ignore_errors=True)
    print({0: "Braid is right.", 1: "The bug shows.", 2: "No verdict."}[status], *rig.figures, sep="\n", flush=True)
    os._exit(status)
