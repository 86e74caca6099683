"""A ledger on librdkafka that keeps its offsets in its database: ledger.py SERVERS TOPIC DATABASE.

It drops nothing, so a message that it is given twice is booked twice. It prints how many it has.
"""

import sqlite3
import sys

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, TopicPartition

servers, topic, path = sys.argv[1:]
db = sqlite3.connect(path)
db.executescript(
    "pragma journal_mode=wal; pragma synchronous=off;"
    "create table if not exists place(part primary key, next);"
    "create table if not exists posting(line)"
)
places = dict(db.execute("select part, next from place"))
consumer = Consumer({"bootstrap.servers": servers, "group.id": "ledger", "enable.auto.commit": False, "log_level": 0})
partitions = consumer.list_topics(topic).topics[topic].partitions
consumer.assign([TopicPartition(topic, it, places.get(it, OFFSET_BEGINNING)) for it in partitions])
while True:
    with db:
        for record in consumer.consume(500, 0.1):
            if record.error():
                raise KafkaException(record.error())
            headers = dict(record.headers())
            texts = (record.key(), headers["braid-sub-key"], record.value(), headers["braid-id"])
            line = f"{record.partition()} {record.offset()} " + b" ".join(texts).decode()
            db.execute("insert into posting values(?)", (line,))
            db.execute("replace into place values(?, ?)", (record.partition(), record.offset() + 1))
    print("booked", *db.execute("select count(*) from posting").fetchone(), flush=True)
