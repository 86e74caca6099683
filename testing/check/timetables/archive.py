"""A topic is archived while its copiers and nodes fail, and is restored into another cluster."""
from __future__ import annotations

import json
import math
import signal
from collections import defaultdict
from collections.abc import Callable
from time import sleep
from typing import Any

import record
from hardware import captured
from judge import Judge

from timetables import timetable
from timetables.export import as_bytes, checksum

ARCHIVE = "--archive=/run/archive"
NEW_CLUSTER = "--seeds=127.0.0.1:7400"
MOST_MISSING_SECONDS = 3


@timetable(nodes=3)
def archives(s: Any) -> None:
    """Copiers are killed and frozen at seals, and a node fails. Then all fail in a sale, and a new cluster is restored."""
    def start(name: str) -> Any:
        s.clients[name] = s.spawn(None, name, "archive", "run", "pay", ARCHIVE, f"--seeds={s.seeds}", options="-Xmx512m -XX:-UsePerfData")
        return s.clients[name]

    fail_copiers(s, start)
    with s.fault("every node loses its power in a sale"):
        s.await_seal("SPLIT")
        sleep(1)
        with s.outage():
            lost = s.now()
            s.power_off(*s.nodes)
            with s.outage(total=True):
                manifest = json.loads(braid(s, "archive status pay --offline --json", ARCHIVE))["newest_manifest"]
            s.restore()
            s.heals()
    sleep(10)
    s.end_sales()
    asked = s.now()
    everything = braid(s, "read pay --json", ARCHIVE, f"--seeds={s.seeds}")
    live = braid(s, "read pay --json", f"--seeds={s.seeds}")
    for name in "copier0", "copier1":
        s.fact("H4", s.clients[name].poll() is None, f"{name} has ended")
    with s.without_clients():
        judge = Judge(record.read("/run/record"))
        judge_lines(s, "H1", live, judge, asked)
        judge_lines(s, "H4", everything, judge, asked)
        judge_restore(s, manifest, judge, lost)


def fail_copiers(s: Any, start: Callable[[str], Any]) -> None:
    first, second = start("copier0"), start("copier1")
    sleep(8)
    s.await_seal("SPLIT")
    first.send_signal(signal.SIGSTOP)
    sleep(12)
    first.send_signal(signal.SIGCONT)
    s.await_seal("MERGE")
    second.kill()
    start("copier1")
    with s.fault("a node loses its power in a split", failed=2):
        s.await_seal("SPLIT")
        s.power_off(2)
        sleep(3)
    s.await_seal("SPLIT")
    first.kill()
    start("copier0")
    sleep(8)


def braid(s: Any, command: str, *options: str) -> str:
    return captured([s.braid, *command.split(), *options], check=True).stdout


def judge_restore(s: Any, manifest: int, judge: Judge, lost: float) -> None:
    node = s.spawn(None, "restored", "server", "--format=1", "--listen=127.0.0.1:7400", "--data=/run/restored")
    s.say(braid(s, f"archive restore pay --at={manifest} --timeout=60s", ARCHIVE, NEW_CLUSTER))
    kept = judge_lines(s, "H6", braid(s, "read pay --json", NEW_CLUSTER), judge, lost - MOST_MISSING_SECONDS)
    judge_groups(s, "H7", kept, judge, lost)
    node.kill()


def judge_groups(s: Any, promise: str, kept: set[int], judge: Judge, lost: float) -> None:
    """In the new cluster, each must get all that was kept and that it had not handled."""
    newest_whole = min(it.acked for number, it in judge.messages.items() if number not in kept)
    s.say(len(kept), f"messages are kept, and the last {lost - newest_whole:.2f} s are not whole")
    for group in "ledger", "relaxed", "rough":
        given = {number_of(it) for it in parse(braid(s, f"consume pay --group={group} --json --idle=5s", NEW_CLUSTER))}
        handled = {it.n for it in judge.groups["pay", group] if it.ok and it.end < lost + 0.1}
        s.say(group, "repeats", len(given & handled))
        s.fact(promise, kept <= given | handled, f"{group} skips {sorted(kept - given - handled)[:5]}")


def judge_lines(s: Any, promise: str, text: str, judge: Judge, whole_until: float) -> set[int]:
    """They must have a prefix of each sub-key, unchanged, with all that was acknowledged by that time."""
    given: set[int] = set()
    last_sent: dict[object, float] = defaultdict(float)
    last_of_producer: dict[object, float] = defaultdict(float)
    wrong = []
    for line in parse(text):
        message = judge.messages[number_of(line)]
        unchanged = checksum(line) == message.send.checksum and all(it.id == line["id"] for it in message.answers)
        if not unchanged or number_of(line) in given or message.acked < last_sent[message.sub_key]:
            wrong.append(str(message))
        given.add(number_of(line))
        last_sent[message.sub_key] = max(last_sent[message.sub_key], message.send.at)
        last_of_producer[message.sub_key, message.send.producer] = message.send.at
    s.fact(promise, given and not wrong, f"{len(wrong)} of {len(given)} are changed, repeated or out of order: {wrong[:3]}")
    absent = [str(it) for number, it in judge.messages.items() if number not in given and it.acked < math.inf
              and (it.acked < max(whole_until, last_sent[it.sub_key]) or it.send.at < last_of_producer[it.sub_key, it.send.producer])]
    s.fact(promise, not absent, f"{len(absent)} are missing: {absent[:3]}")
    return given


def parse(text: str) -> list[dict[str, Any]]:
    return [json.loads(it) for it in text.split("\n")[:-1]]


def number_of(line: dict[str, Any]) -> int:
    return int.from_bytes(as_bytes(line["value"])[:8], "big")
