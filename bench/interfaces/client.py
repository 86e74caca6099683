"""The Python client of bench/interfaces/run, which describes the arguments."""

import sys
from pathlib import Path

import braid  # type: ignore[import-not-found]

mode, gateways, topic, count, group = sys.argv[1:]
seen: list[str] = []


def handle(batch: list[braid.Delivery]) -> None:
    seen.extend(f"{it.message.value[:8].decode()} {len(it.message.value)}" for it in batch)
    if len(seen) >= int(count):
        worker.stop()


if mode == "send":
    filler = Path("filler").read_bytes()[8:]
    with braid.Producer(braid.Cluster(gateways), topic) as producer:
        for line in Path("plan").read_text().splitlines()[: int(count)]:
            key, sub_key, number = line.split()
            producer.send(braid.Message(key, sub_key, number.encode() + filler))
else:
    worker = braid.Worker(braid.Cluster(gateways), topic, group, handle)
    worker.run()
    print("\n".join(seen))
