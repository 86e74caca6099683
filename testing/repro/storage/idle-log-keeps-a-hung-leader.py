#!/usr/bin/env -S python3 -B
"""One disk of four hangs. Its node leads a log that has no lanes yet. A topic is then created, a group
sought and a topic deleted. In the control the disk that hangs is of a node that leads a busy log."""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import *

for n in (1, 2, 3, 4):
    sh(f"cd {WORK} && truncate -s 1500M {n}.image && mkfs.ext4 -q -m0 {n}.image && mkdir {n} && mount -o loop {n}.image {n}")
found(4)
must("topic", "create", "payments", "--lanes", 3, "--splitting", "off")
must("produce", "payments", "--json", text=lines(1, 100))
must("consume", "payments", "--group", "ledger", "--count", 100)
used = {it["lane"] % 10_000 for it in json.loads(must("topic", "describe", "payments", "--json"))["lanes"]}
log = min(used) if CONTROL else min({1, 2, 3, 4} - used)
sender = side("send", "payments")
time.sleep(5)
hung = leader_of(log)

def timed(*words, **more):
    answer = ask(*words, **more)
    say(*words[:3], "ended with", answer.returncode, answer.stderr.strip()[-160:] if answer.returncode else "")
    return answer

sh(f"fsfreeze -f {WORK}/{hung}")
try:
    say(f"the disk of node {hung} hangs; it leads log {log}")
    time.sleep(45)
    timed("topic", "create", "refunds")
    with ThreadPoolExecutor() as pool:
        send = pool.submit(timed, "produce", "refunds", "--json", "--deadline", "40s", text=lines(1, 100))
        timed("group", "seek", "payments", "ledger", "--to", "beginning")
        got = len(timed("consume", "payments", "--group", "ledger", "--count", 100, "--idle", "40s").stdout.splitlines())
    delete = timed("topic", "delete", "refunds", "--force")
    print(ask("cluster", "health").stdout)
    leader = leader_of(log)
finally:
    sh(f"fsfreeze -u {WORK}/{hung}")
sender.kill()
say(f"node {leader} leads log {log}; produce ended with {send.result().returncode}; the sought group got {got} of 100; the delete ended with {delete.returncode}")
sys.exit(1 if send.result().returncode or got < 100 or delete.returncode else 0)
