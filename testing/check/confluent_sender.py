"""Python's Kafka producer, as an outside client: confluent_sender.py TOPIC SETTING=VALUE..."""

import sys
import threading
from functools import partial

from confluent_kafka import Producer

topic, *settings = sys.argv[1:]
producer = Producer(dict(it.split("=", 1) for it in settings))


def answer(number, error, _message):
    print(f"{number} unknown ? {error}" if error else f"{number} saved ?", flush=True)


def send_all():
    for number, key, sub_key, header, value in map(str.split, sys.stdin):
        headers = {"braid-sub-key": sub_key, "h0": bytes.fromhex(header)}
        producer.produce(topic, bytes.fromhex(value), key, headers=headers, on_delivery=partial(answer, number))


producer.list_topics(topic)
print("ready", flush=True)
sender = threading.Thread(target=send_all)
sender.start()
while sender.is_alive() or len(producer):
    producer.poll(0.1)
