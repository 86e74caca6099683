"""Stock Kafka producers, which reach the cluster through the nodes' Kafka ports."""

import sys
import threading
from pathlib import Path
from time import sleep

from hardware import CLIENTS, sh, within
from sandbox import LANES, SELLERS

from timetables import timetable

PORT = 10400
LIBRDKAFKA_TIMEOUTS = "socket.timeout.ms=1000", "api.version.request.timeout.ms=1000"


def settings(s, *more):
    """The timeouts are the client's part of a write's 5 s."""
    servers = ",".join(f"10.0.0.{it}:{PORT}" for it in s.ids)
    return [f"bootstrap.servers={servers}", "enable.idempotence=true", "socket.connection.setup.timeout.ms=1000", *more]


def start_java(s, rate):
    s.produce("pay", "outside", rate, s.braid, "java", "KafkaSender", "pay", *settings(s, "request.timeout.ms=1000"))


def start_kcat(s):
    kcat = Path(__file__).parent.with_name("kcat_sender.py")
    s.produce("pay", "uniform", 60, sys.executable, kcat, "pay", *settings(s, *LIBRDKAFKA_TIMEOUTS))


def gateway_of(program):
    """The node to which that program has sent most."""
    words = sh(f"ip netns exec h{CLIENTS} ss -HOntpi state established dport = {PORT}").splitlines()
    sockets = [it for it in words if f'"{program}"' in it and "bytes_sent:" in it]
    busiest = max(sockets, key=lambda it: int(it.split("bytes_sent:")[1].split()[0]))
    return int(busiest.split(f":{PORT}")[0].rstrip("]").rsplit(".", 1)[1])


@timetable(nodes=3, settings={"kafka": "on"})
def kafka(s):
    """Kafka's Java producer and kcat send, both idempotent, while their gateways are frozen and killed at seals."""
    start_java(s, 60)
    start_kcat(s)
    fail_gateways_of(s, "java", "kcat")


@timetable(nodes=3, settings={"kafka": "on"})
def kafka_python(s):
    """The same faults, for Python's idempotent producer."""
    sender = Path(__file__).parent.with_name("confluent_sender.py")
    s.produce("pay", "outside", 60, "/usr/bin/python3", sender, "pay", *settings(s, *LIBRDKAFKA_TIMEOUTS))
    fail_gateways_of(s, "python3")


def fail_gateways_of(s, *programs):
    sleep(2)
    for program in programs:
        for way, kind in (s.pause, "SPLIT"), (s.kill, "MERGE"), (s.pause, "MERGE"), (s.kill, "SPLIT"):
            gateway = gateway_of(program)
            s.await_seal(kind)
            with s.fault(f"{way.__name__} node {gateway}, the gateway of {program}, at a {kind.lower()}"):
                way(gateway)
                sleep(6 if way == s.pause else 2)


@timetable(nodes=3, settings={"kafka": "on"})
def kafka_cut(s):
    """The Java producer and kcat, while their gateways are cut off from the other nodes, and not from them."""
    start_java(s, 60)
    start_kcat(s)
    sleep(2)
    for program in ["java", "kcat"] * 2:
        gateway = gateway_of(program)
        with s.fault(f"cut off node {gateway}, the gateway of {program}"):
            s.cut([gateway], s.peers(gateway))
            sleep(12)


@timetable(nodes=3, settings={"kafka": "on", "grpc": "on"})
def kafka_sale(s):
    """Kafka producers alone send the sales, and Python workers read them. The lanes must split, and merge back."""
    staged, gateways = Path(s.braid).with_name("clients"), s.seeds.replace(":7400", ":9400")
    s.work("pay", "python", *[f"outside {staged}/python {staged}/outside.py {gateways} pay python"] * 2)
    s.owe("pay", "python")
    s.end_sales()
    s.tell("producers", "stop", "pay")
    for _ in range(2 * len(SELLERS)):
        start_java(s, 50)
    s.fact("B5", within(60, lambda: len(s.open_lanes()) <= LANES, 1), "the first sale's lanes stay open")
    s.sales_end, s.sales = threading.Event(), threading.Thread(target=s.hold_sales, daemon=True)
    s.sales.start()
    sleep(30)
    s.end_sales()
    s.fact("B5", within(60, lambda: len(s.open_lanes()) <= LANES, 1), f"{len(s.open_lanes())} lanes stay open")
