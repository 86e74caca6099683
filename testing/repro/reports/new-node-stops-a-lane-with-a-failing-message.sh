#!/usr/bin/env bash
# A few orders keep failing in the handler, and hold up only themselves, as promised. Then a node is added, while
# the group's workers are down for a deploy. Once they are back, every other order should be delivered.
# The control restarts the workers, and adds no node.
needs=python
source "$(dirname "$0")/lib.sh"
run <<'EOF'
from kit import *
import braid, logging, threading
logging.disable(logging.WARNING)
site = Site(flags=["--grpc", "on"])
site.do("topic", "create", "payments", "--lanes", 8)
cluster, handled, lanes, sent = braid.Cluster(site.grpc), set(), {}, [0]
def handle(batch):
    if any(it.message.sub_key == "bad" for it in batch):
        raise RuntimeError("this account is locked")
    handled.update(int(it.message.value) for it in batch)
    lanes.update((it.lane, it.message.key) for it in batch)
def start():
    worker = braid.Worker(cluster, "payments", "ledger", handle)
    thread = threading.Thread(target=worker.run, daemon=True)
    thread.start()
    return lambda: (worker.stop(), thread.join())
stop = start()
producer = braid.Producer(cluster, "payments")
def undelivered(seconds):
    """Sends 40 orders a second, of 200 merchants, and then waits for them."""
    for _ in range(seconds * 40):
        producer.send(braid.Message(f"merchant-{sent[0] % 200}", f"order-{sent[0]}", b"%d" % sent[0]))
        sent[0] += 1
        sleep(0.025)
    producer.flush()
    wait(40, lambda: len(handled) == sent[0])
    return sent[0] - len(handled)
require(not undelivered(5), "nothing was delivered")
for key in list(lanes.values()):
    producer.send(braid.Message(key, "bad", b"0"))
undelivered(3)
stop()
sleep(5)
stop = start()
require(not undelivered(5), "the control was held up")
stop()
site.hosts[4] = "127.0.1.4"
site.start(4)
require(site.healthy(), "the node did not join")
seals = lambda: [it[11:200].strip() for log in glob.glob("node-*.log") for it in open(log) if "sealing" in it]
wait(40, lambda: any("even out" in it for it in seals()), 1)  # With no traffic, so that no lane moves for its load.
sleep(5)
stop = start()
missing = undelivered(10)
print(*seals(), sep="\n")
print(site.attempt("group", "describe", "payments", "ledger").stdout[:1500])
finish(not missing, f"with one failing order in each lane, {missing} of 400 sound orders had not been delivered 40 s after the last was sent")
EOF
