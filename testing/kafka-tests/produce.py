"""A stock Python producer that acts as kcat does: produce.py TOPIC SETTING=VALUE... < KEY:VALUE lines."""

import sys

from confluent_kafka import Producer


def on_answer(error, _message):
    if error:
        print("Delivery failed:", error, flush=True)


producer = Producer(dict(setting.split("=", 1) for setting in sys.argv[2:]))
for line in sys.stdin:
    key, value = line.rstrip("\n").split(":", 1)
    producer.produce(sys.argv[1], value, key, headers={"braid-sub-key": "order"}, on_delivery=on_answer)
    producer.poll(0)
producer.flush()
