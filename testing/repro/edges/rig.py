"""The rig's hosts, with a worker whose handler fails on demand."""

import json
import re
import sys
from pathlib import Path
from time import sleep
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.hosts import Box, enter, sh, within
from rigging.script import CONTROL, Process

__all__ = ["CONTROL", "HANDLER", "ask", "cluster", "enter", "far_topic", "handled", "sh", "voters", "within", "worker"]
# A value that begins with "bad" gets the answer in /run/verdict, while that file exists.
HANDLER = """import json, os, sys
for line in sys.stdin:
    m = json.loads(line)
    if m["value"].startswith("bad") and os.path.exists("/run/verdict"):
        print(m["id"], open("/run/verdict").read(), "bad", flush=True)
    else:
        print(m["value"], file=open("/run/handled", "a"))
        print(m["id"], flush=True)
"""


def cluster(out: Path, nodes: int, settings: dict[str, object] | None = None, **more: Any) -> Box:
    b = Box(sys.argv[1], out, nodes, settings or {}, **more)
    assert within(60, lambda: b.cli("cluster health")[0] == 0)
    Path("/run/handler.py").write_text(HANDLER)
    Path("/run/handled").touch()
    return b


def ask(b: Box, command: str) -> Any:
    return json.loads(b.cli(command + " --json")[1].splitlines()[0])


def worker(b: Box, topic: str, group: str = "g") -> Process:
    program = f"{sys.executable} /run/handler.py"
    return b.spawn(None, "worker", "consume", topic, "--group", group, "--exec", program, "--seeds", b.seeds)


def handled() -> list[str]:
    return Path("/run/handled").read_text().split()


def voters(b: Box) -> dict[int, set[int]]:
    return {it["id"]: set(it["voters"]) for it in ask(b, "cluster health")["logs"]}


def far_topic(b: Box, flags: str = "") -> tuple[str, int, set[int], set[int]]:
    """On five nodes: a topic whose one lane has two replicas that are not on the controller's nodes."""
    sleep(3)
    logs = voters(b)
    far = set(b.nodes) - logs[0]
    for n in range(6):
        b.must(f"topic create pay{n} --lanes 1 {flags}")
        lane = int(re.findall(r"\d{5,}", b.must(f"lane tree pay{n}"))[0])
        if far <= logs[lane % 10000]:
            return f"pay{n}", lane, far, logs[0]
    raise AssertionError("no log has both nodes")
