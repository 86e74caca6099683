#!/usr/bin/env -S python3 -B
"""One closed segment's file is deleted on each running node in turn, with three passes of the scrubber
and a healthy cluster in between. Then all restart. In the control the file is cut to nothing instead."""
import glob
import os
import subprocess
import sys
import time

from rig import *

flags = ("--segment-bytes", "1MiB", "--compress-after-millis", 3_600_000)
found(3, *flags)
must("topic", "create", "payments", "--lanes", 1, "--splitting", "off")
must("produce", "payments", "--json", text=lines(1, 10_000, 300))
time.sleep(15)
repaired = 0
for n in (1, 2, 3):
    file = glob.glob(f"{WORK}/{n}/data/log-[123]-*/0000000002.log")[0]
    os.truncate(file, 0) if CONTROL else os.remove(file)
    time.sleep(35)
    back = os.path.exists(file) and os.path.getsize(file) > 0
    repaired += back
    status = ask("cluster", "health").returncode
    say(f"node {n}: the file was {'' if back else 'not '}fetched again, and health ends with {status}")
    if status: say("health says so"); sys.exit(0)
for n in (1, 2, 3): stop(n)
for n in (1, 2, 3): start(n, *flags)
healthy(15)
print(ask("cluster", "health").stdout.split("\n\n")[0])
got = len(ask("consume", "payments", "--group", "ledger", "--idle", "15s").stdout.splitlines())
for n in (1, 2, 3): stop(n)
left = subprocess.run([BRAID, "node", "export", "payments", *glob.glob(f"{WORK}/?/data")], capture_output=True, check=False).stdout.count(b"\n")
say(f"{repaired} of 3 nodes repaired the file; a group got {got} of 10000; an export of all three folders has {left}")
sys.exit(0 if repaired == 3 and got == 10_000 else 1)
