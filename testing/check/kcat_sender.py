"""kcat, as an outside client of the kind uniform: kcat_sender.py TOPIC SETTING=VALUE...

kcat reports deliveries in order, but only as it reads. So it is ended whenever the input pauses.
"""

import queue
import subprocess
import sys
import threading
from collections import deque

END_OF_KEY, END_OF_VALUE = b"<end-of-key>", b"<end-of-value>"
PAUSE_SECONDS = 1
lines = queue.Queue()


def read_input():
    for line in sys.stdin:
        lines.put(line.split())
    lines.put(None)


def report(kcat, unanswered):
    for line in kcat.stderr:
        if line.startswith(b"% Message delivered"):
            print(unanswered.popleft(), "saved ?", flush=True)
        elif line.startswith(b"% Delivery failed"):
            print(unanswered.popleft(), "unknown ?", line.decode().strip(), flush=True)
        else:
            print(line.decode().strip(), file=sys.stderr)


def send_until_a_pause(words):
    command = ["kcat", "-PEvv", "-t", sys.argv[1], "-K", END_OF_KEY, "-D", END_OF_VALUE]
    command += ["-H", f"braid-sub-key={words[2]}", "-H", b"h0=" + bytes.fromhex(words[3])]
    command += [f"-X{setting}" for setting in sys.argv[2:]]
    unanswered = deque()
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as kcat:
        reporter = threading.Thread(target=report, args=(kcat, unanswered))
        reporter.start()
        try:
            while words:
                unanswered.append(words[0])
                kcat.stdin.write(words[1].encode() + END_OF_KEY + bytes.fromhex(words[4]) + END_OF_VALUE)
                kcat.stdin.flush()
                words = lines.get(timeout=PAUSE_SECONDS)
            lines.put(None)
        except queue.Empty:
            pass
        kcat.stdin.close()
        reporter.join()


threading.Thread(target=read_input, daemon=True).start()
print("ready", flush=True)
while first := lines.get():
    send_until_a_pause(first)
