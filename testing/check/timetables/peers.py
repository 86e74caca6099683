"""Clusters that are large enough for a node to be judged against its peers."""
from time import sleep
from typing import Any

from hardware import CLIENTS, within
from sandbox import LANES

from timetables import timetable


@timetable(nodes=12, zones=3, bad_disks=True)
def twelve(s: Any) -> None:
    """Among twelve nodes, one stutters, one has a slow disk and one is lossy. Then the clients' uplink queues every send."""
    sleep(10)
    node = s.leader(1)
    with s.fault(f"node {node} stutters", node):
        s.stutter(node, 10)
    node = s.leader(2)
    with s.fault(f"node {node} has slow syncs", node), s.failing(node, "slow", "*"):
        sleep(10)
    node = s.leader(3)
    with s.fault(f"node {node} loses one packet in eight", node):
        s.drop([*s.peers(node), CLIENTS], [node], "numgen random mod 8 == 0")
        sleep(10)
    with s.fault("the clients can send only 10mbit a second"), s.narrow(CLIENTS, "10mbit"):
        sleep(25)
    s.end_sales()
    s.fact("B5", within(60, lambda: len(s.open_lanes()) <= LANES, 1), f"{len(s.open_lanes())} lanes stay open")
