"""The gateways' rig, and a cluster of it with TLS and narrow rights."""

import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.gateways import main, wait
from rigging.script import need
from rigging.tools import messages

__all__ = ["main", "need", "read", "secure_cluster", "wait"]


def secure_cluster(rig: Any, *rules: str) -> dict[str, str]:
    """Node N reads rules-N. Returns the settings of a Kafka client that is the principal checkout."""
    nodes = [word for n in (1, 2, 3) for word in ("--node", f"{n}=127.0.0.{n}")]
    rig.braid("credentials", "--dir", "keys", *nodes, "--client", "checkout", *(f"--allow={it}" for it in rules))
    for n in (1, 2, 3):
        (rig.folder / f"rules-{n}").write_text((rig.folder / "keys/access.rules").read_text())
    start = rig.start_node
    rig.start_node = lambda n, *more: start(n, "--credentials", f"keys/node-{n}", "--access", f"rules-{n}", *more)
    rig.env["BRAID_CREDENTIALS"] = "keys/admin"
    rig.cluster()
    files = {"ca": "ca.crt", "certificate": "tls.crt", "key": "tls.key"}
    paths = {f"ssl.{name}.location": str(rig.folder / "keys/checkout" / it) for name, it in files.items()}
    return {"security.protocol": "SSL", "ssl.endpoint.identification.algorithm": "none", **paths}


def read(rig: Any, topic: str) -> list[dict[str, Any]]:
    return messages(rig.braid("read", topic, "--json").stdout)
