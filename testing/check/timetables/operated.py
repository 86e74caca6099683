"""A cluster with TLS is founded, limited, renewed and restarted by its operator's commands."""
from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Any

import record
from hardware import CLIENTS, sh, within
from judge import Judge

from timetables import timetable

RULES = Path("/run/keys/access.rules")


@timetable(nodes=3, tls=True, init=True)
def operated(s: Any) -> None:
    """It is founded by cluster init. Nodes fail while quotas hold writes back. Certificates are renewed, and can-stop paces a roll."""
    fail_at_quota(s, "bytes-per-second 20KiB", s.power_off)
    s.fact("O3", any(logged(s, "is at its quota of bytes-per-second")), "the quota of a rate held nothing back")
    begin, end = fail_at_quota(s, "stored-bytes 1KiB", s.kill)
    held = [it for it in Judge(record.read("/run/record", "producers")).messages.values() if begin < it.send.at < end]
    passed = [str(it) for it in held if it.acked < end]
    s.fact("O3", held and not passed, f"{len(passed)} of {len(held)} sends passed the quota of stored bytes: {passed[:3]}")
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


def fail_at_quota(s: Any, quota: str, fail: Callable[[int], None]) -> tuple[float, float]:
    """Returns the span in which the quota must hold. It begins after the 4 s that the manual allows."""
    rules = RULES.read_text()
    with s.fault(f"a node fails while the producers are at a quota of {quota}"):
        node = s.await_seal("SPLIT")
        with s.outage():
            write_rules(f"{rules}quota admin {quota}\n")
            sleep(4)
            begin = s.now()
            fail(node)
            sleep(4)
            end = s.now()
            write_rules(rules)
            sleep(3)
    return begin, end


def write_rules(text: str) -> None:
    draft = RULES.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(RULES)


def logged(s: Any, text: str) -> list[bool]:
    return [text in (s.out / f"node{node}.log").read_text() for node in s.nodes]
