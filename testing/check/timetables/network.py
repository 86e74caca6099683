"""The network fails."""
from time import sleep

from sandbox import CLIENTS
from timetables import timetable


@timetable(nodes=5)
def cuts(s):
    """Full, partial and one-way cuts, among nodes and between nodes and clients."""
    ways = {
        "is cut off": s.isolate,
        "is cut from its peers": lambda n: s.cut([n], s.peers(n)),
        "hears no peer": lambda n: s.drop(s.peers(n), [n]),
        "is heard by no peer": lambda n: s.drop([n], s.peers(n)),
        "loses one link": lambda n: s.cut([n], s.peers(n)[:1]),
        "keeps one link": lambda n: s.cut([n], s.peers(n)[:-1]),
        "cannot be dialled by peers": lambda n: s.drop(s.peers(n), [n], "tcp dport 7400"),
        "cannot dial": lambda n: s.drop([n], s.peers(n), "tcp dport 7400"),
        "is cut from clients": lambda n: s.cut([n], [CLIENTS]),
        "is cut from clients and a peer": lambda n: s.cut([n], [CLIENTS, s.peers(n)[0]]),
    }
    for turn, (text, cut) in enumerate(ways.items()):
        node = s.leader((turn + 1) % 6)
        with s.fault(f"node {node} {text}", node):
            cut(node)
            sleep(8)
    with s.fault("two nodes are cut from the other three"), s.outage():
        s.cut([1, 2], [3, 4, 5])
        sleep(6)
        s.mend()
    with s.fault("clients are cut from every node"), s.outage(), s.silent("workers0"), s.silent("workers1"):
        s.cut([CLIENTS], s.nodes)
        sleep(8)
        s.mend()


@timetable(nodes=5)
def connections(s):
    """Connections are reset or silently lost, packets are lost, and links flap."""
    node = s.leader(1)
    with s.fault(f"node {node} has its connections reset every second", node):
        for _ in range(8):
            s.reset_connections(node)
            sleep(1)
    with s.fault("clients have their connections reset every 0.7 s"):
        for _ in range(10):
            s.reset_connections(CLIENTS)
            sleep(0.7)
    for log in 2, 0:
        for text, match in {
            "loses half of its connections silently":
                lambda: f"tcp dport 7400 tcp sport {{ {', '.join(s.ports_dialling(node)[::2])} }}",
            "loses one path in four": lambda: "tcp dport 7400 tcp sport & 6 == 2",
            "loses one packet in eight": lambda: "numgen random mod 8 == 0",
        }.items():
            node = s.leader(log)
            with s.fault(f"node {node} {text}", node):
                s.drop(s.peers(node) + [CLIENTS], [node], match())
                sleep(9)
    for log, down, up in (3, 0.5, 0.5), (4, 1.5, 1):
        node = s.leader(log)
        with s.fault(f"node {node} flaps: {down} s off, {up} s on", node):
            for _ in range(round(10 / (down + up))):
                s.isolate(node)
                sleep(down)
                s.mend()
                sleep(up)


@timetable(nodes=5)
def mtu(s):
    """The way to one node drops packets of over 1,000 bytes."""
    s.produce("pay", "bulky", 10)
    for log in 5, 3, 0:
        node = s.leader(log)
        with s.fault(f"large packets to node {node} are dropped", node):
            s.drop(s.peers(node) + [CLIENTS], [node], "meta length gt 1000")
            sleep(15)
        sleep(4)


@timetable(nodes=3, tls=True)
def tls(s):
    """Some of the same faults, with TLS and rules of access."""
    for log, (text, fault) in enumerate({
        "is killed": s.kill,
        "loses its power": s.power_off,
        "has its connections reset": s.reset_connections,
        "is cut from clients": lambda n: s.cut([n], [CLIENTS]),
    }.items()):
        node = s.leader(log)
        with s.fault(f"node {node} {text}", node):
            fault(node)
            sleep(6)
    with s.fault("clients have their connections reset ten times in two seconds"):
        for _ in range(10):
            s.reset_connections(CLIENTS)
            sleep(0.2)
        sleep(4)


@timetable(nodes=3)
def syn(s):
    """A node takes no new connections, while its old ones work."""
    with s.fault("node 3 takes no new connections", 3):
        s.drop([1, 2, CLIENTS], [3], "tcp dport 7400 tcp flags syn")
        sleep(15)
    with s.fault("node 2 takes no new connections, and is cut from clients", 2):
        s.drop([1, 3], [2], "tcp dport 7400 tcp flags syn")
        s.cut([2], [CLIENTS])
        sleep(15)


@timetable(nodes=5)
def narrow(s):
    """One node's uplink carries less than it has to send, and queues the rest."""
    for log, rate in (1, "2mbit"), (0, "500kbit"), (3, "100kbit"):
        node = s.leader(log)
        with s.fault(f"node {node} can send only {rate} a second", node), s.narrow(node, rate):
            sleep(15)
    node = s.leader(1)
    with s.fault(f"node {node} can send only 500kbit a second, and stutters", node), s.narrow(node, "500kbit"):
        s.stutter(node, 15)


@timetable(nodes=6, zones=3)
def zones(s):
    """The way out of a zone or a node drops large packets. Zones are parted, and a node moves as another takes no connections."""
    s.produce("pay", "bulky", 10)
    zone, rest = [1, 4], [2, 3, 5, 6]
    with s.fault("large packets out of a zone are dropped"):
        s.drop(zone, rest + [CLIENTS], "meta length gt 1000")
        sleep(15)
    node = s.leader(2)
    with s.fault(f"large packets from node {node} are dropped", node):
        s.drop([node], s.peers(node) + [CLIENTS], "meta length gt 1000")
        sleep(15)
    for zone in [2, 5], [3, 6]:
        with s.fault(f"the zone of nodes {zone} is cut from the others, and clients reach all"):
            s.cut(zone, [it for it in s.nodes if it not in zone])
            sleep(10)
    with s.fault("node 6 comes back at another address, while node 5 takes no new connections from clients"):
        s.drop([CLIENTS], [5], "tcp dport 7400 tcp flags syn")
        s.add_host(7)
        s.retire(6)
        s.copy_disk(6)
        s.put_copy_back(7, of=6)
        s.ids[7], s.machines[7] = 6, s.machines[6]
        s.start(7)
        sleep(10)
