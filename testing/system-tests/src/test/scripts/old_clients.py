"""The twin of OldClients.java. usage: old_clients.py GATEWAYS TOPIC"""

import os
import sys
import threading
import time

import braid

cluster, topic = braid.Cluster(sys.argv[1]), sys.argv[2]


def say(line):
    os.write(1, f"{line}\n".encode())


def handle(batch):
    for it in batch:
        say(f"{it.message.sub_key} {it.message.value.decode()} {it.id}")


working = threading.Thread(target=braid.Worker(cluster, topic, "python", handle).run, daemon=True)
working.start()
sent, waits = 0, []
with braid.Producer(cluster, topic) as producer:
    while not os.path.exists("stop"):
        began = time.monotonic()
        saved = producer.send(braid.Message(f"shop-{sent % 20}", f"python-{sent % 20}", str(sent).encode()))
        saved.add_done_callback(lambda _, began=began: waits.append(time.monotonic() - began))
        sent += 1
        time.sleep(0.02)
say(f"sent {sent} {1000 * max(waits):.0f}")
working.join()
