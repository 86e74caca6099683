"""The rig, entered on import, with node N on port 7400 + N of 127.0.0.1. Its data is in N/data, so a disk may be mounted at N."""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging import script
from rigging.script import (
    BRAID,
    CONTROL,
    ENV,
    HERE,
    Done,
    Process,
    give_up,
    need,
    say,
    sh,
    wait,
)
from rigging.tools import server

__all__ = ["BRAID", "CONTROL", "SEEDS", "WORK", "ask", "ended", "found", "give_up", "healthy", "leader_of", "lines", "must", "nodes", "say",
           "sh", "side", "start", "stop", "within"]
script.enter(own_pids=True)
ENV["JAVA_OPTS"] = os.environ["JAVA_OPTS"] = (
    "-Xmx600m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3 -XX:-UsePerfData -Dio.netty.machineId=02:00:00:00:00:01")
T = TypeVar("T")
WORK = os.getcwd()
SEEDS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
nodes: dict[int, Process] = {}


def start(n: int, *flags: object, under: Sequence[str] = ()) -> None:
    words = server(n, f"127.0.0.1:{7400 + n}", SEEDS, f"{WORK}/{n}/data")
    nodes[n] = script.start(str(n), *under, BRAID, *words, *flags, group=1000 + n, start_new_session=False)


def stop(n: int, how: int = signal.SIGKILL) -> None:
    script.stop(nodes.pop(n), how)


def ask(*words: object, text: str = "", limit: float = 90, check: bool = False) -> Done:
    return script.run(BRAID, *words, "--seeds", SEEDS, text=text, check=check, seconds=limit)


def must(*words: object, **more: Any) -> str:
    return ask(*words, check=True, **more).stdout


def within(seconds: float, test: Callable[[], T], pause: float = 0.5) -> T:
    return wait(test, seconds, pause)


def healthy(seconds: float = 60, *more: object) -> bool:
    return within(seconds, lambda: ask("cluster", "health", *more).returncode == 0)


def found(count: int, *flags: object) -> None:
    for n in range(1, count + 1):
        start(n, "--format", count, *flags)
    need(healthy(), "no cluster")


def lines(first: int, last: int, pad: int = 0) -> str:
    return "".join(f'{{"key":"k{i}","value":"{i}{" " * pad}"}}\n' for i in range(first, last + 1))


def leader_of(log: int) -> Any:
    return json.loads(ask("cluster", "health", "--json").stdout)["logs"][log]["leader"]


def side(*words: object) -> Process:
    """side.log has what the newest one prints."""
    with open("side.log", "w") as out:
        return script.start("side", BRAID, "java", HERE / "Side.java", SEEDS, *words, stdout=out, stderr=subprocess.DEVNULL, start_new_session=False)


def ended() -> dict[int, int]:
    return {n: node.returncode for n, node in nodes.items() if node.poll() is not None}
