"""An outside client of testing/check. usage: outside.py GATEWAYS TOPIC plain|named|GROUP"""

import itertools
import os
import queue
import sys
import threading

import braid

cluster, topic, role = braid.Cluster(sys.argv[1], os.environ.get("BRAID_CREDENTIALS")), *sys.argv[2:]
printing = threading.Lock()
calls, call_numbers = {}, itertools.count()


def say(*words):
    with printing:
        print(*words, flush=True)


def answer(number, sent):
    if error := sent.exception():
        say(number, "unknown ?", " ".join(str(error).split()))
    else:
        say(number, "saved", sent.result().id)


def produce():
    producer = braid.NamedProducer(cluster, topic, "python") if role == "named" else braid.Producer(cluster, topic)
    for number, key, sub_key, header, value in map(str.split, sys.stdin):
        message = braid.Message(key, sub_key, bytes.fromhex(value), {"h0": bytes.fromhex(header)})
        sent = producer.send(int(number), message) if role == "named" else producer.send(message)
        sent.add_done_callback(lambda sent, number=number: answer(number, sent))


def word(it):
    message = it.message
    content = message.key, message.sub_key, message.headers["h0"].hex(), message.value.hex()
    return ",".join(map(str, [it.id, *content, it.lane, it.offset, it.time_millis, it.log_time_millis]))


def handle(batch):
    call = str(next(call_numbers))
    outcome = calls[call] = queue.SimpleQueue()
    say(call, *map(word, batch))
    if outcome.get() != "ok":
        raise RuntimeError("a handler fails on purpose")


def end_calls():
    for call, outcome in map(str.split, sys.stdin):
        calls.pop(call).put(outcome)
    os._exit(0)


say("ready")
if role in ("plain", "named"):
    produce()
else:
    threading.Thread(target=end_calls, daemon=True).start()
    braid.Worker(cluster, topic, role, handle, braid.WorkerOptions(concurrency=4)).run()
