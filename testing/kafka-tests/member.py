"""A member on librdkafka, for judge_groups.py: member.py [SETTING=VALUE]... SERVERS TOPIC GROUP FILE.

With ledger=true it commits nothing. It books each payment in FILE.db, with its offset, and starts each
partition from there.
"""

import os
import sqlite3
import sys
from collections.abc import Iterator

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaException,
    Message,
    TopicPartition,
)

*extra, servers, topic, group, path = sys.argv[1:]
settings = dict(it.split("=") for it in extra)
is_ledger = settings.pop("ledger", "") == "true"
if "group.protocol" not in settings:
    settings |= {"session.timeout.ms": "6000", "heartbeat.interval.ms": "500"}
settings |= {"bootstrap.servers": servers, "group.id": group, "auto.offset.reset": "earliest", "log_level": "0"}
settings |= {"enable.auto.commit": "false", "socket.timeout.ms": "3000", "max.poll.interval.ms": "15000"}
consumer = Consumer(settings)
out = os.open(path, os.O_WRONLY | os.O_APPEND)


def note(*words: object) -> None:
    os.write(out, (" ".join(map(str, words)) + "\n").encode())


def line_of(record: Message) -> str:
    headers = dict(record.headers())
    texts = (record.key(), headers["braid-sub-key"], record.value(), headers["braid-id"])
    return f"{record.partition()} {record.offset()} " + b" ".join(texts).decode()


def poll() -> Iterator[Message]:
    """One at a time, since a rebalance can come between any two."""
    for count in range(500):
        if (record := consumer.poll(0 if count else 0.1)) is None:
            return
        if record.error():
            print(record.error(), flush=True)
        else:
            yield record


def read_and_commit() -> None:
    places: dict[int, int] = {}
    consumer.subscribe([topic], on_revoke=lambda *_: places.clear())
    while True:
        places.clear()
        for record in poll():
            note(line_of(record))
            places[record.partition()] = record.offset() + 1
        if places:
            note("committing", os.getpid(), *(f"{partition}:{offset}" for partition, offset in places.items()))
            try:
                made = consumer.commit(offsets=[TopicPartition(topic, *it) for it in places.items()], asynchronous=False)
                note("refused" if any(it.error for it in made) else "committed", os.getpid())
            except KafkaException:
                note("refused", os.getpid())


def keep_a_ledger() -> None:
    db = sqlite3.connect(path + ".db", timeout=600, isolation_level=None)
    db.executescript(
        "pragma synchronous=off; begin immediate;"
        "create table if not exists place(part primary key, next); create table if not exists posting(line); commit"
    )

    def seek(_: Consumer, partitions: list[TopicPartition]) -> None:
        places = dict(db.execute("select part, next from place"))
        consumer.assign([TopicPartition(topic, it.partition, places.get(it.partition, OFFSET_BEGINNING)) for it in partitions])

    consumer.subscribe([topic], on_assign=seek)
    while True:
        records = list(poll())
        db.execute("begin immediate")
        places = dict(db.execute("select part, next from place"))
        for record in records:
            if record.offset() >= places.get(record.partition(), 0):  # A member that was expelled may not know yet.
                places[record.partition()] = record.offset() + 1
                db.execute("insert into posting values(?)", (line_of(record),))
        db.executemany("replace into place values(?, ?)", places.items())
        (booked,) = db.execute("select count(*) from posting").fetchone()
        db.execute("commit")
        note("booked", booked)


keep_a_ledger() if is_ledger else read_and_commit()
