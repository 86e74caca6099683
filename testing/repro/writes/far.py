"""A link with a delay, between the devices 'cluster' and 'uplink'. Argument: the round trip in ms."""
import collections
import fcntl
import os
import select
import struct
import sys
import time


def device(name):
    file = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(file, 0x400454CA, struct.pack("16sH", name, 0x1001))  # TUNSETIFF
    return file

near, far = device(b"cluster"), device(b"uplink")
packets = collections.deque()
while True:
    wait = max(0, packets[0][0] - time.monotonic()) if packets else None
    for file in select.select([near, far], [], [], wait)[0]:
        packets.append((time.monotonic() + int(sys.argv[1]) / 2000, near + far - file, os.read(file, 2000)))
    while packets and packets[0][0] <= time.monotonic():
        try:
            os.write(*packets.popleft()[1:])
        except OSError:  # The other end is not up yet.
            pass
