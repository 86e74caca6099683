"""A cluster with TLS is founded, limited, renewed and restarted by its operator's commands."""
from __future__ import annotations

from pathlib import Path
from time import sleep
from typing import Any

from hardware import CLIENTS, sh, within

from timetables import timetable

RULES = Path("/run/keys/access.rules")


@timetable(nodes=3, tls=True, init=True)
def operated(s: Any) -> None:
    """It is founded by cluster init. Nodes fail while quotas hold writes back. Certificates are renewed, and can-stop paces a roll."""
    rules = RULES.read_text()
    for resource, limit, fail in ("bytes-per-second", "20KiB", s.power_off), ("stored-bytes", "1KiB", s.kill):
        with s.fault(f"a node fails while the producers are at their quota of {resource}"), s.outage():
            node = s.await_seal("SPLIT")
            write_rules(f"{rules}quota admin {resource} {limit}\n")
            s.fact("O3", within(10, lambda it=resource: any(logged(s, f"is at its quota of {it}"))), f"{resource} held nothing back")
            fail(node)
            sleep(4)
            write_rules(rules)
            sleep(3)
    with s.fault("certificates are renewed, and the clients' connections are reset"):
        sh(f"{s.braid} credentials --dir /run/keys --renew")
        s.fact("O3", within(10, lambda: all(logged(s, "the credentials in"))), "a node has not taken its new certificate")
        s.reset_connections(CLIENTS)
        sleep(3)
    with s.fault("each node is restarted as soon as can-stop agrees"):
        for node in 1, 2, 3:
            s.command(f"node can-stop {node} --wait 60s")
            s.terminate(node)
            answer = s.cli(f"node can-stop {node % 3 + 1}")
            s.fact("O2", answer.returncode == 1, f"with node {node} down, can-stop says: {answer.stdout}")
            s.start(node)


def write_rules(text: str) -> None:
    draft = RULES.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(RULES)


def logged(s: Any, text: str) -> list[bool]:
    return [text in (s.out / f"node{node}.log").read_text() for node in s.nodes]
