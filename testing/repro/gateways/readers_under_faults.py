#!/usr/bin/python3 -B
"""Judges what librdkafka's consumers read, commit and are told, while nodes are cut off, frozen, killed and wiped, and readers fail.
Usage: [MEMBERS=1] readers_under_faults.py CHECKOUT. With MEMBERS they subscribe, and otherwise each assigns a third of the partitions."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from rig import Rig, main, need, wait

PARTITIONS = 9
MEMBERS = "MEMBERS" in os.environ
Row = dict[str, Any]
READER = """
import json, os, sys, time
from confluent_kafka import Consumer, KafkaException, TopicPartition
servers, count, role = sys.argv[1], int(sys.argv[2]), sys.argv[3]
consumer = Consumer({"bootstrap.servers": servers, "group.id": "reports", "enable.auto.commit": False, "auto.offset.reset": "earliest",
                     "socket.timeout.ms": 3000, "session.timeout.ms": 6000, "heartbeat.interval.ms": 500, "log_level": 3,
                     "topic.metadata.refresh.interval.ms": 2000, "fetch.wait.max.ms": 200})
def note(kind, **more):
    print("ROW", json.dumps({"kind": kind, "who": os.getpid(), "end": time.monotonic(), **more}, separators=(",", ":")))
def assigned(kind):
    return lambda _, some: [note(kind, part=it.partition) for it in some]
every = [TopicPartition("pay", it) for it in range(count)]
if role == "member":
    consumer.subscribe(["pay"], on_assign=assigned("given"), on_revoke=assigned("taken"), on_lost=assigned("taken"))
elif role != "watcher":
    consumer.assign(every[int(role)::3])
    assigned("given")(None, every[int(role)::3])
while True:
    began = time.monotonic()
    try:
        if role == "watcher":
            time.sleep(0.2)
            for it in consumer.committed(every, timeout=4):
                it.error or note("stands", began=began, part=it.partition, offset=it.offset)
            it = every[int(began * 7) % count]
            note("ends", began=began, part=it.partition, offset=consumer.get_watermark_offsets(it, timeout=2)[1])
            continue
        places = {}
        until = began + 0.2
        while time.monotonic() < until and not (places and role == "member" and len(places) > 2):
            it = consumer.poll(0.05)
            if it and it.error():
                note("error", text=it.error().name())
            elif it:
                note("read", part=it.partition(), offset=it.offset(), n=int(it.value()))
                places[it.partition()] = it.offset() + 1
        if places:
            began = time.monotonic()
            mine = [it for it in consumer.position(consumer.assignment()) if places.get(it.partition) == it.offset]
            for it in mine:
                note("asks", part=it.partition, offset=it.offset)
            for it in mine and consumer.commit(offsets=mine, asynchronous=False):
                it.error or note("committed", began=began, part=it.partition, offset=it.offset)
    except KafkaException as e:
        note("error", text=e.args[0].name())
"""


def feed(pipe: Any, done: threading.Event, sent: list[int]) -> None:
    while not done.wait(0.05):
        more = range(len(sent), len(sent) + 15)
        pipe.write("".join(json.dumps({"key": "hot", "sub_key": f"order-{n % 101}", "value": str(n)}) + "\n" for n in more).encode())
        pipe.flush()
        sent += more
    pipe.close()


def start_reader(rig: Rig, role: str) -> Any:
    name = f"reader-{len(rig.processes)}"
    return rig.start(name, "/usr/bin/python3", "-u", "-c", READER, rig.seeds.replace(":7400", ":11400"), PARTITIONS, role)


def rows_of(rig: Rig) -> list[Row]:
    rows = [json.loads(it[0]) for log in rig.folder.glob("reader-*.log") for it in rig.rows(log.stem, "ROW")]
    return sorted(rows, key=lambda it: it["end"])


def break_things(rig: Rig) -> None:
    roles = ["member"] * 3 if MEMBERS else ["0", "1", "2"]
    readers = [start_reader(rig, it) for it in roles]
    start_reader(rig, "watcher")
    need(wait(lambda: any(it["kind"] == "committed" for it in rows_of(rig)), 60, 1), "nothing was committed")
    for turn, way in enumerate(["cut", "freeze", "kill", "wipe"] * 3):
        node, reader = turn % 3 + 1, turn // 2 % 3
        print(f"{time.monotonic():.1f} {way} node {node}", flush=True)
        if way == "cut":
            rig.cut_off(node)
        elif way == "freeze":
            rig.nodes[node].send_signal(signal.SIGSTOP)
        else:
            rig.kill(rig.nodes[node])
        if turn % 2:
            rig.kill(readers[reader])
            readers[reader] = start_reader(rig, roles[reader])
        else:
            readers[reader].send_signal(signal.SIGSTOP)
        time.sleep(10 if way in ("cut", "freeze") else 3)
        rig.heal()
        readers[reader].send_signal(signal.SIGCONT)
        if way == "wipe":
            shutil.rmtree(rig.folder / f"node-{node}")
        if way in ("kill", "wipe"):
            rig.start_node(node)
        rig.nodes[node].send_signal(signal.SIGCONT)
        rig.await_health()
        time.sleep(2)


def faults_in(rows: list[Row]) -> Iterator[tuple[str, Row]]:
    """The rows are one partition's. Nobody seeks, so the group never goes back."""
    stored: dict[int, int] = {}
    follows: dict[int, int] = {}  # By reader: its next offset.
    given: dict[int, float] = {}
    past: dict[str, list[Row]] = defaultdict(list)
    first = min(it["offset"] for it in rows if it["kind"] == "read")

    def most(kinds: str, before: float) -> int:
        return max((it["offset"] for kind in kinds.split() for it in past[kind][-300:] if it["end"] < before), default=-(1 << 20))

    for it in rows:
        kind, who = it["kind"], it["who"]
        if kind == "given":
            given[who] = it["end"]
            follows.pop(who, None)
        elif kind == "read":
            offset = it["offset"]
            if stored.setdefault(offset, it["n"]) != it["n"]:
                yield "an offset has two messages", it
            if follows.get(who, offset) != offset or offset > first and offset - 1 not in stored:
                yield "a reader skips or goes back", it
            if who not in follows and offset < most("committed", given[who]):
                yield "a reader starts before an answered commit", it
            follows[who] = offset + 1
        elif kind == "stands" and not most("committed stands", it["began"]) <= it["offset"] <= max(-1, most("asks", it["end"])):
            yield "the group's offset is old, or was never asked for", it
        elif kind == "ends" and it["offset"] <= most("read", it["began"]):
            yield "an end is old", it
        elif kind == "committed" and MEMBERS and any(given[who] < row["end"] < it["began"] for row in past["committed"][-50:]
                                                     if given[row["who"]] > given[who] and given[row["who"]] < row["began"]):
            yield "a commit is taken after a later owner's", it
        past[kind].append(it)
    latest: dict[int, int] = {}
    for offset, n in sorted(stored.items()):
        if latest.get(n % 101, n - 101) != n - 101:
            yield "a sub-key is out of order", {"offset": offset, "n": n}
        latest[n % 101] = n


def show(rig: Rig) -> bool:
    rig.cluster("--kafka-consumers", "on", "--segment-bytes", "256KiB", "--cache-bytes", "64KiB")
    rig.braid("topic", "create", "pay", "--lanes", 3)
    rig.braid("partitions", "create", "pay", "--partitions", PARTITIONS, "--by", "sub-key")
    rig.start("copier", rig.launcher, "partitions", "run")
    producer = rig.start("producer", rig.launcher, "produce", "pay", "--json", stdin=subprocess.PIPE)
    done = threading.Event()
    sent: list[int] = []
    feeder = threading.Thread(target=feed, args=(producer.stdin, done, sent), daemon=True)
    feeder.start()
    break_things(rig)
    done.set()
    feeder.join()
    need(producer.wait(90) == 0, rig.log("producer"))
    wait(lambda: len({it["n"] for it in rows_of(rig) if it["kind"] == "read"}) == len(sent), 60, 3)
    rows = rows_of(rig)
    faults = [fault for part in range(PARTITIONS) for fault in faults_in([it for it in rows if it.get("part") == part])]
    unread = len(set(sent) - {it["n"] for it in rows if it["kind"] == "read"})
    rig.say(f"rows: {dict(Counter(it.get('text', it['kind']) for it in rows))}")
    for fault in faults[:10]:
        rig.say(str(fault))
    rig.say(f"{len(sent)} sent, {unread} unread, faults: {dict(Counter(kind for kind, _ in faults))}")
    return bool(faults or unread)


main(show, seconds=450)
