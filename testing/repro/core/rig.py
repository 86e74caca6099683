"""The rig's hosts, with TLS."""

import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.hosts import Box, enter, sh, within
from rigging.script import HERE, Process

__all__ = ["HERE", "Box", "TlsBox", "enter", "sh", "within"]


class TlsBox(Box):
    def spawn(self, host: int | None, log: str, *words: object, **how: Any) -> Process:
        if not Path("/run/tls").exists():
            nodes = " ".join(f"--node {it}=10.0.0.{it}" for it in range(1, self.seeds.count(",") + 2))
            rules = " ".join(f"--allow 'app {it}'" for it in ("produce *", "consume * group *", "administer *", "observe *"))
            sh(f"/run/rel/braid credentials --dir /run/tls {nodes} --client app {rules}")
        if words[0] == "server":
            words = (*(it for it in words if it != "--insecure=true"), f"--credentials=/run/tls/node-{host}", "--access=/run/tls/access.rules")
        elif words[0] != "java":
            words = (*words, "--credentials=/run/tls/app")
        return super().spawn(host, log, *words, **how)
