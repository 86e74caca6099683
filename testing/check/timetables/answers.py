"""What the command line says of groups and splits, and what relays say when they refuse."""
import json
import re
import subprocess
import threading
from collections import Counter
from itertools import cycle
from time import sleep
from typing import Any

import record
from hardware import CLIENTS, captured, sh

from timetables import timetable

POSITIONS_OF_A_KEY = 1 << 24
GROUPS = "poisoned", "rough", "poisoned", "relaxed", "poisoned", "ledger"
Read = tuple[str, float, list[dict[str, Any]]]  # the group, when the read ended, and its lines


def read_states(s: Any, group: str, *span: str) -> Read:
    """It may fail, but all that it has printed must be true."""
    command = [s.braid, "read", "pay", "--group", group, *span, "--json", "--timeout", "4s", "--seeds", s.seeds]
    lines = map(json.loads, captured(command, stderr=subprocess.DEVNULL).stdout.splitlines())
    return group, s.now(), [{name: it[name] for name in ("id", "state", "lane", "offset")} for it in lines if "state" in it]


def judge_states(s: Any, reads: list[Read]) -> None:
    rows = record.read("/run/record")
    sub_keys = {it.n: (it.key, it.sub_key) for it in rows["send"]}
    calls = [it for it in rows["call"] if it.n in sub_keys]  # The load goes on while the record is read.
    by_id = {it.id: sub_keys[it.n] for it in calls}
    first: dict[tuple[str, str, Any], float] = {}  # when each state could first be true
    for it in sorted(calls, key=lambda it: it.end):
        first.setdefault((it.group, "handled" if it.ok else "stuck", it.id), it.end)
        if not it.ok and it.group == "poisoned":
            first.setdefault((it.group, "parked", sub_keys[it.n]), it.end)
    for group, end, lines in reads:
        for line in lines:
            if line["state"] in ("handled", "stuck", "parked"):
                since = first.get((group, line["state"], by_id.get(line["id"]) if line["state"] == "parked" else line["id"]))
                s.fact("H27", since and since < end, f"by {end:.3f} a read of {group} gave {line}, which was so from {since}")
    s.say("states:", Counter((group, it["state"]) for group, _, lines in reads for it in lines))


def judge_keys(s: Any) -> None:
    """A key that a split names was sent to that lane. A sale that met no fault is named, in a log and in the tree."""
    rows = record.read("/run/record")
    sent = {it.key[1:] for it in rows["send"]}
    logs = "".join(it.read_text() for it in s.out.glob("node*.log"))
    named = set()
    for low, high, keys in re.findall(r"sealing: kind=SPLIT .* range=\[(\w+),(\w+)\) keys=\[(.+?)] reason", logs):
        for key in keys.split(", "):
            named.add(key)
            begin = record.position(f"_{key}", "_") // POSITIONS_OF_A_KEY * POSITIONS_OF_A_KEY
            holds = key in sent and begin < int(high, 16) and int(low, 16) < begin + POSITIONS_OF_A_KEY
            s.fact("O30", holds, f"a split of [{low},{high}) names {key}")
    tree = s.cli("lane tree pay --json").stdout
    for sale in rows["sale"]:
        if not any(it.at < sale.end and sale.at < it.end for it in rows["fault"]):
            s.fact("O30", sale.key in named, f"a log names {sale.key}")
            s.fact("O30", f'"{sale.key}"' in tree, f"the tree names {sale.key}: {tree[:200]}")


@timetable(nodes=4)
def states(s: Any) -> None:
    """Reads ask what each group has handled, as messages are parked and released, lanes split, and nodes and workers fail."""
    s.work("pay", "poisoned", "concurrent", "batch", "async")
    s.owe("pay", "poisoned")
    sleep(1)
    s.command("group alter pay poisoned --dead-letter-topic dead --attempts 2")
    reads: list[Read] = []
    enough = threading.Event()

    def keep_reading() -> None:
        for group in cycle(GROUPS):
            reads.append(read_states(s, group, "--from", "10s"))
            if enough.wait(0.5):
                return
    reader = threading.Thread(target=keep_reading, daemon=True)
    reader.start()
    sleep(20)  # Nothing is released yet, so parked sub-keys pass through splits and merges.
    s.tell("watcher", "release")
    for log, way in enumerate([s.kill, s.pause, s.isolate, s.power_off]):
        node = s.leader(log)
        with s.fault(f"{way.__name__} node {node}, as groups are asked about"):
            way(node)
            sleep(4)
    with s.fault("workers0 is killed"):
        s.kill_workers(["workers0"], 2)
    enough.set()
    reader.join()
    s.end_sales()
    sleep(12)
    reads.append(last := read_states(s, "ledger", "--to", "10s"))
    left = [it for it in last[2] if it["state"] != "handled"]
    s.fact("H27", last[2] and not left, f"of {len(last[2])} old messages, ledger has yet to handle {len(left)}: {left[:3]}")
    judge_states(s, reads)
    judge_keys(s)


@timetable(nodes=5)
def relays(s: Any) -> None:
    """All sends go through one relay, whose uplink narrows again and again as lanes are reshaped. Two producers have listeners."""
    for kind, rate in ("listening", 60), ("listening", 60), ("retrying", 60), ("named", 60), ("bulky", 30):
        s.produce("pay", kind, rate)
    s.tell("watcher", "reshape", "pay")
    for relay, way in enumerate([None, s.pause, s.kill], 1):
        with s.fault(f"clients reach only node {relay}, whose uplink narrows" + (f", and then {way.__name__} it" if way else "")):
            s.cut([CLIENTS], s.peers(relay))
            for _ in range(3):
                sleep(4)
                with s.narrow(relay, "1mbit"):
                    sleep(2.5)
            s.say(sh(f"curl -s --noproxy '*' -m 5 http://10.0.0.{relay}:8400/metrics | grep relay.pushed_back || true").strip())
            if way:
                way(relay)
                s.mend()
                sleep(3)
    s.tell("watcher", "cease", "pay")
