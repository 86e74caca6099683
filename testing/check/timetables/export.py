"""Nodes lose their power under load, and their folders are exported."""
from __future__ import annotations

import base64
import functools
import json
import math
import re
import subprocess
import zlib
from pathlib import Path
from time import sleep
from typing import Any
from urllib.parse import quote_plus

import record
from judge import Judge

from timetables import timetable

OFFSETS = re.compile(r"(\w+): lane (\d+), offsets (?:from )?(\d+) (?:to (\d+)|on):")


@timetable(nodes=5, settings={"replace-after-millis": 600_000})
def exports(s: Any) -> None:
    """Nodes lose power in turn during a split. Copies of their folders are exported: all, some, one, and damaged."""
    sleep(25)
    with s.fault("every node loses its power, and its folder is copied"):
        s.power_off(1)
        s.await_seal("SPLIT")
        with s.outage():
            s.power_off(2, 3)
            s.power_off(4, 5)
            for node in s.nodes:
                s.copy_disk(node)
            stopped = s.now()
            s.restore()
            s.heals()
    sleep(10)  # The groups then have each message, and so the record has its lane and offset.
    s.end_sales()
    with s.without_clients():
        messages = Judge(record.read("/run/record")).messages
        for nodes in [1, 2, 3, 4, 5], [2, 3, 4, 5], [1, 2], [1], [5]:
            status = judge_export(s, nodes, messages, stopped)
            s.fact("O17", status == 0 or len(nodes) < 5, f"an export of every folder ends with {status}")
        for segment in Path("/run/copy5").glob("log-*/0000000001*.log"):
            with segment.open("r+b") as file:
                file.seek(segment.stat().st_size // 2)
                file.write(b"damage")
        judge_export(s, [5], messages, stopped)
        status = judge_export(s, [1, 2, 3, 4, 5], messages, stopped)
        s.fact("O17", status == 0, f"with one damaged folder, an export of all ends with {status}")


def judge_export(s: Any, nodes: list[int], messages: dict[int, Any], stopped: float) -> int:
    folders = [f"/run/copy{it}" for it in nodes]
    digest = f"tar -c {' '.join(folders)} 2>/dev/null | cksum"
    before = subprocess.getoutput(digest)
    ended = subprocess.run([s.braid, "node", "export", "pay", *folders], text=True, capture_output=True, timeout=200, check=False)
    s.say("export of", nodes, "ends with", ended.returncode, ended.stderr[-200:])
    s.fact("O17", subprocess.getoutput(digest) == before, f"the export of {nodes} changed a folder")

    spans = OFFSETS.findall(ended.stderr)

    def names(kinds: str, lane: int, offset: float) -> bool:
        return any(kind in kinds and int(it) == lane and int(low) <= offset <= float(high or math.inf)
                   for kind, it, low, high in spans)

    given: set[int] = set()
    committed: set[int] = set()
    last_sent: dict[object, float] = {}
    for line in map(json.loads, ended.stdout.split("\n")[:-1]):
        number = int.from_bytes(as_bytes(line["value"])[:8], "big")
        message = messages[number]
        given.add(number)
        if checksum(line) != message.send.checksum:
            s.fact("O17", False, f"the export of {nodes} changed {message}")
        if not names("note", line["lane"], line["offset"]):
            same_id = message.copies.get((line["lane"], line["offset"])) == line["id"]
            in_order = message.acked >= last_sent.get(message.sub_key, 0)
            if number in committed or not same_id or not in_order:
                s.fact("O17", False, f"the export of {nodes} repeats, renames or reorders {message}")
            last_sent[message.sub_key] = max(last_sent.get(message.sub_key, 0), message.send.at)
            committed.add(number)
    parents = {it.lane: it.parents for it in record.read("/run/record", "watcher")["lane"]}

    @functools.cache
    def is_named(lane: int, offset: float) -> bool:
        return names("missing unproven", lane, offset) or any(is_named(it, math.inf) for it in parents.get(lane, []))

    absent = [it for number, it in messages.items() if it.acked < stopped and number not in given]
    unnamed = [it for it in absent if not any(is_named(*place) for place in it.copies)]
    s.say(len(given), "are given, and", len(absent), "are not")
    s.fact("O17", not unnamed, f"the export of {nodes} neither gives nor names {len(unnamed)}: {list(map(str, unnamed[:3]))}")
    s.fact("O17", not absent or ended.returncode != 0, f"the export of {nodes} lacks {len(absent)} messages, and ends with 0")
    return ended.returncode


def as_bytes(field: str | dict[str, str]) -> bytes:
    return field.encode() if isinstance(field, str) else base64.b64decode(field["base64"])


def checksum(line: dict[str, Any]) -> str:
    """As Driver.checksum."""
    keys = f"_{quote_plus(line['key'])} _{quote_plus(line['sub_key'])}".encode()
    headers = b"".join(name.encode() + as_bytes(value) for name, value in sorted(line["headers"].items()))
    return str(zlib.crc32(keys + headers + as_bytes(line["value"])))
