#!/usr/bin/env -S python3 -B
"""A cluster is founded with one node, gains two, and drains the first. The control is founded with three."""
import sys
from pathlib import Path

from rig import *

founders = 3 if CONTROL else 1
found(founders)
must("topic", "create", "payments")
must("produce", "payments", "--json", text=lines(1, 1000))
for n in (founders + 1, founders + 2):
    start(n)
    healthy(60, "--node", n) or give_up("a node did not join")
drain = ask("node", "drain", 1, "--wait", "120s", limit=150)
say("drain:", (drain.stdout + drain.stderr).strip())
print(ask("cluster", "health").stdout)
steps = [line.split("repair step ")[1].split()[0] for n in nodes for line in Path(f"{WORK}/{n}.log").read_text().splitlines(True) if "repair step " in line]
say("drain ended with", drain.returncode, "after steps", {it: steps.count(it) for it in ("ADD_LEARNER", "PROMOTE", "REMOVE")})
refused = not CONTROL and "keeps one copy" in drain.stderr and not steps and healthy(30)
sys.exit(1 if drain.returncode and not refused else 0)
