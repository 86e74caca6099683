#!/usr/bin/env -S python3 -B
"""One client asks each node for many pages at once, and reads every answer. The control asks for 50 at a time."""
import json
import os
import re
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from rig import *

CALLS = int(os.environ.get("CALLS", "150000"))

def varint(n):
    n, out = n << 1, b""
    while n > 127: out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])

def frame(body): return struct.pack(">I", len(body)) + body
def read_lane(call): return frame(b"\5" + varint(call) + b"\x17" + varint(lane) + varint(0) + varint(1 << 62) + varint(call % 5000) + varint(0))

def call(n):
    link = socket.create_connection(("127.0.0.1", 7400 + n), 20)
    link.sendall(frame(b"\1" + varint(6) + varint(0) * 3))
    room, answers, end = threading.Semaphore(50 if CONTROL else CALLS), 0, time.monotonic() + 30
    def send():
        try:
            if not CONTROL: return link.sendall(b"".join(map(read_lane, range(CALLS))))
            for i in range(CALLS): room.acquire(); link.sendall(read_lane(i))
        except OSError: pass
    threading.Thread(target=send, daemon=True).start()
    replies = link.makefile("rb")
    try:
        while answers < CALLS and time.monotonic() < end and len(head := replies.read(4)) == 4:
            answers += replies.read(struct.unpack(">I", head)[0])[:1] == b"\6"
            room.release()
    except OSError: pass
    replies.close(); link.close()
    return answers

found(3)
must("topic", "create", "payments", "--lanes", 1, "--splitting", "off")
must("produce", "payments", "--json", text=lines(1, 100_000, 200))
lane = json.loads(must("read", "payments", "--json", "--count", 1).splitlines()[0])["lane"]
leader = leader_of(lane % 10_000)
say(f"node {leader} answered {call(leader)} of {CALLS} calls")
time.sleep(3)
ended = {n: node.poll() for n, node in nodes.items() if node.poll() is not None}
for n in ended: print(*re.findall(r".*(?:stopping at once|OutOfMemory).*", Path(f"{WORK}/{n}.log").read_text())[:1])
say(f"nodes that ended, with their statuses: {ended}")
sys.exit(1 if ended else 0)
