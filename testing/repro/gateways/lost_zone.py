"""A measurement, and no bug: python3 lost_zone.py CHECKOUT

Each of three zones has a node, and a sound Python worker that uses it. One zone's two processes are killed together.
Prints the longest time from a send to its first call. There are 200 sends a second, over 12 lanes.
"""

import time

from rig import Rig, main, need, wait

WORKER = """
import braid, sys, time
def book(batch):
    time.sleep(0.005)
    for it in batch:
        sys.stdout.write(f"BOOKED {it.message.value.decode()} {time.monotonic()}\\n")
braid.Worker(braid.Cluster(sys.argv[1]), "payments", "ledger", book).run()
"""

PRODUCER = """
import braid, sys, time
with braid.Producer(braid.Cluster(sys.argv[1]), "payments") as producer:
    for n in range(3000):
        producer.send(braid.Message(f"merchant-{n % 500}", "order", str(time.monotonic()).encode()))
        time.sleep(0.005)
"""


def show(rig: Rig) -> bool:
    def delays() -> dict[str, float]:
        rows = sorted((row for n in rig.nodes for row in rig.rows(f"worker-{n}", "BOOKED")), key=lambda it: -float(it[1]))
        return {sent: float(booked) - float(sent) for sent, booked in rows}

    rig.cluster()
    rig.braid("topic", "create", "payments", "--lanes", 12)
    workers = {n: rig.python(f"worker-{n}", WORKER, f"127.0.0.{n}:9400") for n in rig.nodes}
    time.sleep(4)
    rig.python("producer", PRODUCER, "127.0.0.1:9400")
    time.sleep(8)
    need(rig.rows("worker-3", "BOOKED"), "the zone's worker had no slice")
    rig.nodes[3].kill()
    rig.kill(workers[3])
    need(wait(lambda: len(delays()) == 3000, 90, 1), "a message never came")
    rig.say(f"the longest wait was {max(delays().values()):.1f} s, and {sum(it > 5 for it in delays().values())} waited over 5 s")
    return max(delays().values()) > 5


main(show)
