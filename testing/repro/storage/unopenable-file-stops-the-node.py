#!/usr/bin/env -S python3 -B
"""One closed segment of a stopped node cannot be opened. In the control it is missing instead."""
import glob
import os
import re
import signal
import sys
import time
from pathlib import Path

from rig import *

flags = ("--segment-bytes", "1MiB", "--compress-after-millis", 3_600_000)
found(3, *flags)
must("topic", "create", "payments", "--lanes", 1, "--splitting", "off")
must("produce", "payments", "--json", text=lines(1, 10_000, 300))
time.sleep(2)
stop(3, signal.SIGTERM)
file = glob.glob(f"{WORK}/3/data/log-[123]-*/0000000002.log")[0]
os.remove(file) if CONTROL else os.chmod(file, 0)
statuses = []
while len(statuses) < 3:
    start(3, *flags, under=("setpriv", "--bounding-set=-dac_override,-dac_read_search"))  # As any user but root.
    if not within(20, ended): break
    statuses.append(ended()[3])
print(*re.findall(r"stopping at once.*", Path(f"{WORK}/3.log").read_text())[:1])
well = healthy(10, "--node", 3)
say(f"node 3's starts ended with {statuses}; the cluster is {'' if well else 'not '}healthy")
sys.exit(0 if well and not statuses else 1)
