"""Python's part of bench/gateway. usage: load.py GATEWAYS TOPIC BYTES RATE COUNT"""

import sys
import threading
import time

import braid

cluster, topic = braid.Cluster(sys.argv[1]), sys.argv[2]
size, rate, count = map(int, sys.argv[3:])
saved, delivered, first = {}, {}, threading.Event()


def message(index):
    return braid.Message(f"merchant-{index % 100}", f"order-{index}", index.to_bytes(4, "big").ljust(size))


def handle(batch):
    for it in batch:
        delivered.setdefault(int.from_bytes(it.message.value[:4], "big"), time.monotonic())
    first.set()
    if len(delivered) > count:
        worker.stop()


def percentiles(times):
    millis = sorted(1000 * (times[it] - begin - it / rate) for it in range(count // 5, count))
    return f"{millis[len(millis) // 2]:.1f} {millis[len(millis) * 99 // 100]:.1f}"


worker = braid.Worker(cluster, topic, "ledger", handle)
working = threading.Thread(target=worker.run, daemon=True)
working.start()
with braid.Producer(cluster, topic) as producer:
    producer.send(message(count)).result()
    first.wait()
    begin = time.monotonic()
    for index in range(count):
        while time.monotonic() - begin < index / rate:
            time.sleep(0.001)
        producer.send(message(index)).add_done_callback(lambda _, index=index: saved.update({index: time.monotonic()}))
working.join()
print(percentiles(saved), percentiles(delivered), sep=", ")
