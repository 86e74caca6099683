"""The rig, with plain nodes in one zone, and dummy keys for a bucket on loopback."""

import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging import gateways, script, tools
from rigging.gateways import wait
from rigging.script import ENV, HERE, Done, need

__all__ = ["HERE", "main", "need", "wait"]
ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1", AWS_ENDPOINT_URL="http://127.0.0.1:9000")


class Rig(gateways.Rig):
    def cluster(self, *settings: object, nodes: int = 3) -> None:
        self.found(*settings, nodes=nodes)

    def zone_of(self, n: int) -> tuple[str, ...]:
        return ()

    def last_line(self, name: str) -> str:
        return self.plain(script.last(self.log(name)))

    def plain(self, text: str) -> str:
        return script.plain(text.strip())

    def produce(self, topic: str, values: Iterable[str]) -> None:
        self.braid("produce", topic, "--json", text=tools.json_lines((f"m{i % 50}", f"o{i}", it) for i, it in enumerate(values)))

    def read(self, topic: str, *arguments: object, check: bool = True) -> tuple[list[str], Done]:
        done = self.braid("read", topic, "--json", *arguments, check=check)
        return tools.values(done.stdout), done

    def python_client(self) -> str:
        """Lets later programs import the checkout's Python package."""
        tools.copy_python_package(self.folder / "lib/braid")
        ENV["PYTHONPATH"] = str(self.folder / "lib")
        return tools.PYTHON


main = partial(gateways.main, kind=Rig)
