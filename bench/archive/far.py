#!/usr/bin/env python3
"""usage: far.py ROUND_TRIP_MS FAR_NODES NEAR_NODES COMMAND...

Runs a command in a network namespace of its own, from which it reaches the far nodes only after a delay. It needs root.
Each connection's bytes are delayed, and its opening costs a round trip. TCP's own windows do not feel the delay.
"""
from __future__ import annotations

import asyncio
import ctypes
import os
import socket
import subprocess
import sys
from contextlib import suppress
from functools import partial

CLONE_NEWNET = 0x40000000
RELAYS: set[object] = set()  # asyncio keeps no task alive


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, seconds: float) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(seconds, lambda it: None if writer.is_closing() else writer.write(it), data)
    loop.call_later(seconds, writer.close)


async def relay(port: int, round_trip: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    RELAYS.add(asyncio.current_task())
    await asyncio.sleep(round_trip)
    answers, requests = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(carry(reader, requests, round_trip / 2), carry(answers, writer, round_trip / 2))
    RELAYS.remove(asyncio.current_task())


async def serve(listeners: dict[socket.socket, float], command: subprocess.Popen[bytes]) -> int:
    for listener, round_trip in listeners.items():
        await asyncio.start_server(partial(relay, listener.getsockname()[1], round_trip), sock=listener)
    return await asyncio.to_thread(command.wait)


def main(millis: str, far: str, near: str, *command: str) -> int:
    libc, outside = ctypes.CDLL(None), os.open("/proc/self/ns/net", os.O_RDONLY)
    if libc.unshare(CLONE_NEWNET):
        sys.exit("far.py needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    listeners = {socket.create_server(("127.0.0.1", int(node.split(":")[1]))): round_trip
                 for nodes, round_trip in [(far, int(millis) / 1000), (near, 0.0)] for node in nodes.split(",")}
    process = subprocess.Popen(command)
    libc.setns(outside, CLONE_NEWNET)
    return asyncio.new_event_loop().run_until_complete(serve(listeners, process))


if __name__ == "__main__":
    os._exit(main(*sys.argv[1:]))
