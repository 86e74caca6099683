"""The rig, with a cluster that has gateways."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.gateways import Rig, main, wait
from rigging.script import HERE, need

__all__ = ["HERE", "PROXY", "Rig", "main", "need", "stage_typescript", "wait"]

# Port 19400 leads to the gateway's. Once the file `slow` exists, its delay each way grows in 3 s to its argument.
PROXY = """
import asyncio, os, sys, time
def delay():
    age = time.time() - os.path.getmtime("slow") if os.path.exists("slow") else 0
    return float(sys.argv[1]) * min(1, age / 3)
async def carry(reader, writer):
    queue = asyncio.Queue()
    async def write():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.monotonic())
            if not data:
                return writer.close()
            writer.write(data)
    task = asyncio.create_task(write())
    try:
        while data := await reader.read(65536):
            queue.put_nowait((time.monotonic() + delay(), data))
    finally:
        queue.put_nowait((0, b""))
        await task
async def accept(reader, writer):
    far_reader, far_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 9400)
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True)
async def serve():
    await (await asyncio.start_server(accept, [f"127.0.0.{n}" for n in (1, 2, 3)], 19400)).serve_forever()
asyncio.run(serve())
"""


def stage_typescript(rig: Rig) -> None:
    """Lets programs import the checkout's TypeScript package. STAGE may name a folder that clients/stage has made."""
    if "STAGE" in os.environ:
        (rig.folder / "node_modules").symlink_to(os.environ["STAGE"] + "/node_modules")
    else:
        rig.run(rig.checkout / "clients/stage", rig.folder, seconds=180)
