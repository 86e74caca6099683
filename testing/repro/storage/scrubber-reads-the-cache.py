#!/usr/bin/env -S python3 -B
"""One block of a closed segment goes bad on the device under each running node in turn, with three passes
of the scrubber and a healthy cluster in between. Each node loses another block. Then all machines reboot.
In the control the file is also dropped from the page cache."""
import fcntl
import glob
import os
import struct
import sys
import time
from pathlib import Path

from rig import *


def mount(n): sh(f"mount -o loop {WORK}/{n}.image {WORK}/{n}")
def damage(n):
    with open(glob.glob(f"{WORK}/{n}/data/log-[123]-*/0000000002.log")[0]) as file, open(f"{WORK}/{n}.image", "r+b") as device:
        block, = struct.unpack("i", fcntl.ioctl(file, 1, struct.pack("i", 50 * n)))  # FIBMAP
        os.pwrite(device.fileno(), bytes(4096), block * 4096)
        if CONTROL: os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

flags = ("--segment-bytes", "1MiB", "--compress-after-millis", 3_600_000)
for n in (1, 2, 3):
    sh(f"cd {WORK} && truncate -s 1500M {n}.image && mkfs.ext4 -q -m0 -b 4096 {n}.image && mkdir {n}")
    mount(n)
found(3, *flags)
must("topic", "create", "payments", "--lanes", 1, "--splitting", "off")
must("produce", "payments", "--json", text=lines(1, 10_000, 300))
noticed = 0
for n in (1, 2, 3):
    damage(n)
    time.sleep(35)
    seen = "is damaged" in Path(f"{WORK}/{n}.log").read_text()
    noticed += seen
    say(f"node {n} has {'' if seen else 'not '}noticed, and health ends with {ask('cluster', 'health').returncode}")
for n in (1, 2, 3): stop(n); sh(f"umount {WORK}/{n}"); mount(n)
for n in (1, 2, 3): start(n, *flags)
time.sleep(15)
well = healthy(25)
print(ask("cluster", "health").stdout.split("\n\n")[0])
got = len(ask("read", "payments").stdout.splitlines())
say(f"{noticed} of 3 nodes noticed their damage before the reboot; it was then {'' if well else 'not '}mended, and a read got {got} of 10000")
sys.exit(0 if noticed == 3 and well and got == 10_000 else 1)
