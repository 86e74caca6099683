"""The rig, entered on import, with node N on port 7400 + N of 127.0.0.1, as an operator's runbook has it."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging import script
from rigging.script import BRAID, CONTROL, ENV, Process, give_up, need, say, wait
from rigging.tools import json_lines, nft, server

__all__ = ["ADMIN", "BEGAN", "BRAID", "CONTROL", "HERE", "SEEDS", "SMALL", "ask", "found", "found_securely", "give_up", "healthy", "lines",
           "logs", "must", "nft", "nodes", "run", "say", "spawn", "start", "stop"]
script.enter(int(os.environ.get("LIMIT", "280")))
ENV["JAVA_OPTS"] = "-Xmx600m -XX:TieredStopAtLevel=1 -Dio.netty.machineId=02:00:00:00:00:01"
HERE, BEGAN = str(script.HERE), time.time()
SEEDS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
SMALL = "--segment-bytes", "4MiB", "--disk-reserve-bytes", "16MiB"
ADMIN = "--credentials", "keys/admin"
nodes: dict[int, Process] = {}


def spawn(command: Sequence[object], log: str, **options: Any) -> Process:
    return script.start(log.removesuffix(".log"), *command, **options)


def start(node: int, *flags: object) -> None:
    """Its sockets have the group 2000 + N."""
    nodes[node] = script.start(f"node-{node}", BRAID, *server(node, f"127.0.0.1:{7400 + node}", SEEDS, f"data-{node}"), *flags, group=2000 + node)


def stop(*which: int, how: int = signal.SIGTERM) -> None:
    for node in which:
        nodes[node].send_signal(how)
    for node in which:
        nodes.pop(node).wait()


def run(*words: object, stdin: str = "", seeds: str | None = SEEDS, limit: float = 100) -> Any:
    """The result's `text` is all that the command printed."""
    done: Any
    try:
        done = script.run(BRAID, *words, *(("--seeds", seeds) if seeds else ()), text=stdin, check=False, seconds=limit)
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(late.cmd, 124, late.stdout, "timed out")
    done.text = (done.stdout + done.stderr).strip()
    return done


def must(*words: object, **more: Any) -> Any:
    done = run(*words, **more)
    need(done.returncode == 0, f"{words}: {done.text[-800:]}")
    return done


def ask(*words: object, **more: Any) -> Any:
    return json.loads(run(*words, "--json", **more).stdout)


class Health:
    last = ""  # what the command last printed

    def __call__(self, *flags: object, within: float = 90, **more: Any) -> bool:
        def passes() -> bool:
            done = run("cluster", "health", *flags, **more)
            self.last = done.text
            return bool(done.returncode == 0)

        return wait(passes, within, 0.5)


healthy = Health()


def found(count: int, *flags: object, client: Sequence[str] = ()) -> None:
    for node in range(1, count + 1):
        start(node, "--format", count, *[str(it).replace("{}", str(node)) for it in flags])
    if not healthy(*client):
        give_up("no cluster: " + healthy.last)


def found_securely(count: int, tokens: Sequence[str], rules: str, *flags: object, small: bool = True) -> None:
    """Each of `tokens` gets a folder in keys/."""
    must("credentials", "--dir", "keys", *[f"--node={n}=127.0.0.1" for n in range(1, count + 1)],
         *["--token=" + name for name in tokens], seeds=None, limit=250)
    with open("keys/access.rules", "a") as file:
        file.write(rules)
    found(count, *(SMALL if small else ()), "--credentials", "keys/node-{}", "--access", "keys/access.rules", *flags, client=ADMIN)


def lines(first: int, last: int, key: Callable[[int], str] = "k{}".format, value: Callable[[int], str] = str) -> str:
    return json_lines((key(n), "s", value(n)) for n in range(first, last + 1))


def logs() -> list[str]:
    return [line for node in sorted(nodes) for line in script.log(f"node-{node}").splitlines()]
