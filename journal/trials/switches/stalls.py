"""What loops were doing in turns of over 4 ms: stalls.py FIRST_SECOND LAST_SECOND FILE..."""

import os
import sys
from collections import Counter
from pathlib import Path

origin = int(Path(os.environ["TRIAL_FILE"] + ".origin").read_text())
first, last = map(int, sys.argv[1:3])
frames: Counter[str] = Counter()
states: Counter[tuple[int, str]] = Counter()
turns: dict[tuple[int, str], tuple[int, float, list[str]]] = {}
for node, name in enumerate(sys.argv[3:]):
    for line in Path(name).read_text().splitlines():
        at, turn, age, bits, *stack = line.split()
        if int(at) > origin:
            frames.update(set(stack))
            states.update(
                enumerate(bits) if first < (int(at) - origin) / 1e9 < last else ()
            )
            turns[node, turn] = (int(age), (int(at) - origin) / 1e9, stack)
shown = int(os.environ.get("SHOWN", "8"))
print(len(turns), "turns;", sum(it[0] >= 10 for it in turns.values()), "of 10 ms")
WATCHED = """Transport.run LockSupport.park LockSupport.unpark Lanes.snapshot Leader.tick Replica.tick
PrincipalQueues.serveFor Lanes.apply DeliveryManager.send SocketWork.write"""
print(*(f"{it}={frames[it]}" for it in WATCHED.split()))
flipped = (it for it in range(16) if states[it, "0"] and states[it, "1"])
print(
    "samples off/on", *(f"{it}:{states[it, '0']}/{states[it, '1']}" for it in flipped)
)
for (node, _), (millis, second, stack) in sorted(
    turns.items(), key=lambda it: -it[1][0]
)[:shown]:
    print(f"n{node} {second:.1f}s {millis}ms", *stack[:12:3])
