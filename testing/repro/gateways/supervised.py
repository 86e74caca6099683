"""Workers in each language that one order kills or hangs, each alone in its group under a supervisor."""

import json
import subprocess
import time
from collections.abc import Callable
from typing import Any

from rig import HERE, Rig

PYTHON = """
import asyncio, os, sys, threading, braid, braid.aio
address, kind, how = sys.argv[1:]
cluster, options = braid.Cluster(address), braid.WorkerOptions(handler_timeout=2, max_batch=1 if how == "hang" else 500)
def books(batch):
    if how != "sound" and any(it.message.sub_key == "bad" for it in batch):
        return how == "kill" and os.kill(os.getpid(), 9)
    sys.stdout.write("".join(f"GOT {it.message.value.decode()}\\n" for it in batch))
    return True
async def handle(batch):
    books(batch) or await asyncio.Event().wait()
if kind == "threaded":
    braid.Worker(cluster, "payments", kind, lambda it: books(it) or threading.Event().wait(), options).run()
else:
    asyncio.run(braid.aio.Worker(cluster, "payments", kind, handle, options).run())
"""

TYPESCRIPT = """
import { Cluster, Worker } from "braid-client";
const [address, how] = process.argv.slice(1);
const handle = async (batch) => {
  if (how !== "sound" && batch.some((it) => it.message.subKey === "bad")) {
    await new Promise(() => how === "kill" && process.kill(process.pid, 9));
  }
  for (const it of batch) console.log("GOT", Buffer.from(it.message.value).toString());
};
const options = { handlerTimeoutMillis: 2000, maxBatch: how === "hang" ? 1 : 500 };
await new Worker(new Cluster(address), "payments", "typescript", handle, options).run();
"""

KINDS = ["java", "threaded", "asyncio", "typescript"]


class Supervised:
    def __init__(self, rig: Rig, how: str) -> None:
        self.rig, self.how = rig, "sound" if rig.control else how
        self.workers: dict[str, subprocess.Popen[bytes]] = {}
        self.starts = dict.fromkeys(KINDS, 0)

    def start(self, kind: str) -> "subprocess.Popen[bytes]":
        rig = self.rig
        if kind == "java":
            return rig.start(kind, rig.launcher, "java", HERE / "DoomedWorker.java", rig.seeds, self.how)
        if kind == "typescript":
            return rig.start(kind, "node", "--input-type=module", "-e", TYPESCRIPT, rig.grpc, self.how)
        return rig.python(kind, PYTHON, rig.grpc, kind, self.how)

    def run_until(self, condition: Callable[[], bool], seconds: float) -> bool:
        until = time.monotonic() + seconds
        while not condition():
            if time.monotonic() > until:
                return False
            for kind in KINDS:
                if kind not in self.workers or self.workers[kind].poll() is not None:
                    self.workers[kind] = self.start(kind)
                    self.starts[kind] += 1
            time.sleep(0.5)
        return True

    def send(self, word: str, orders: list[str]) -> None:
        rows = ({"key": "shop", "sub_key": order, "value": f"{word} {i}"} for i, order in enumerate(orders))
        self.rig.braid("produce", "payments", "--json", text="".join(json.dumps(it) + "\n" for it in rows))

    def got(self, kind: str, word: str) -> int:
        return len({it[1] for it in self.rig.rows(kind, "GOT") if it[0] == word}) if kind in self.workers else 0

    def stuck(self, kind: str) -> list[dict[str, Any]]:
        described = self.rig.braid("group", "describe", "payments", kind, "--json", check=False).stdout
        return list(json.loads(described)["stuck"]) if described else []
