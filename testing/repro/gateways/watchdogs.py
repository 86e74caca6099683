"""What the scripts on Python's watchdogs share."""

import re
from typing import Any

from rig import need

# Its arguments are the gateways, and the seconds for which each call keeps the interpreter's lock.
WORKER = """
import braid, ctypes, sys
def book(batch):
    print("BEGINS now")
    ctypes.PyDLL(None).sleep(int(sys.argv[2]))
    print("ENDS now")
braid.Worker(braid.Cluster(sys.argv[1]), "payments", "ledger", book, braid.WorkerOptions(handler_timeout=90)).run()
"""


def prepare_topic(rig: Any) -> None:
    rig.cluster()
    rig.braid("topic", "create", "payments", "--lanes", 1)


def descendants(rig: Any, process: int) -> list[int]:
    """Each comes before its own."""
    children = map(int, rig.run("pgrep", "-P", process, check=False).stdout.split())
    return [it for child in children for it in (child, *descendants(rig, child))]


def gateway_of(rig: Any, worker: int) -> Any:
    """The node to which it is connected."""
    sockets = rig.run("ss", "-Htnp", "state", "established", "dport", "9400").stdout
    own = re.findall(rf"127\.0\.0\.(\d)\]?:9400 .*pid={worker},", sockets)
    need(own, "it has no gateway")
    return rig.nodes[int(own[0])]
