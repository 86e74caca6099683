#!/usr/bin/env -S python3 -B
"""A client repeats an alter of its own empty topics. Another topic has a retention of 2 s, and a quota
that holds 25 s of its traffic. In the control the client alters once a second."""
import json
import subprocess
import sys
import time
from pathlib import Path

from rig import *

found(3)
must("topic", "create", "payments", "--lanes", 6000)
must("topic", "create", "events", "--lanes", 3, "--retention", "2s", "--quota", "1MiB")
looper = side("alter", 1 if CONTROL else 190, 0)
def altered(): return len(Path(f"{WORK}/side.log").open().readlines())
within(60, altered) or give_up("no alter")
send = subprocess.Popen([BRAID, "produce", "events", "--json", "--deadline", "10s", "--seeds", SEEDS],
                        stdin=subprocess.PIPE, stdout=Path(f"{WORK}/produce.log").open("w"), stderr=subprocess.DEVNULL, text=True)  # noqa: SIM115
since, most, sent = time.monotonic(), 0, 0
try:
    while time.monotonic() - since < 120 and send.poll() is None:
        due = int(120 * (time.monotonic() - since))
        send.stdin.write(lines(sent + 1, due, 1000)); send.stdin.flush()
        sent = due
        most = max(most, json.loads(ask("topic", "describe", "events", "--json").stdout)["topic"]["messages"])
        time.sleep(1)
    send.stdin.close()
except BrokenPipeError: pass
send.wait(); looper.kill()
say(Path(f"{WORK}/produce.log").read_text().partition("\n")[0].strip()[:220])
say(f"{altered() / (time.monotonic() - since):.0f} alters a second; events held up to {most / 120:.0f} s of messages; produce ended with {send.returncode}")
sys.exit(1 if send.returncode else 0)
