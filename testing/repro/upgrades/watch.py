"""The rig's hosts, with metrics, a real Prometheus, and a second release. RELEASED=FOLDER names a built a5a6928b."""
import json
import os
import re
import shutil
import subprocess
import sys
import urllib.parse
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.hosts import NODE_OPTIONS, Box, enter, sh, within
from rigging.script import CHECKOUT, CONTROL, Process
from rigging.tools import get

__all__ = ["CONTROL", "Watch", "enter", "sh", "within"]


class Watch(Box):
    def __init__(self, out: Path, old: bool = False, clocks: bool = False, **settings: object) -> None:
        self.checkout, self.old = CHECKOUT, set()
        super().__init__(self.checkout, out, 0, settings, clocks=clocks)
        if old:
            self.install_old()
            self.old = {"node1", "node2", "node3"}
        self.seeds = ",".join(f"10.0.0.{it}:7400" for it in (1, 2, 3))
        for host in 1, 2, 3:
            self.add_host(host)
            self.start(host, format=3)
        self.heal()

    def install_old(self) -> None:
        source = os.environ.get("RELEASED") or subprocess.check_output([self.checkout / ".ci/released", "a5a6928b"], text=True).strip()
        shutil.copytree(next(Path(source).glob(".braid/build/cli-*")), "/run/old/lib")
        sh(f"cp {source}/braid {source}/{NODE_OPTIONS} /run/old")

    def spawn(self, host: int | None, log: str, *words: Any, options: str = "", **pipes: Any) -> Process:
        if log not in self.old:
            return super().spawn(host, log, *words, options=options, **pipes)
        with (self.out / f"{log}.log").open("a") as errors:
            return subprocess.Popen(["nsenter", f"--net=/run/netns/h{host}", "/run/old/braid", *words], stderr=errors,
                                    env=dict(os.environ, JAVA_OPTS="-XX:-UsePerfData -XX:TieredStopAtLevel=1 " + options))

    def heal(self) -> None:
        assert within(70, lambda: all(self.cli(f"cluster health --node {it}")[0] == 0 for it in self.nodes))

    def metric(self, pattern: str) -> list[float]:
        """The values of the series that match, on all running nodes."""
        return [float(line.rsplit(" ", 1)[1]) for h, it in self.nodes.items() if it
                for line in get(f"http://10.0.0.{h}:8400/metrics").splitlines() if re.match(pattern, line)]

    def prometheus(self) -> None:
        """With the shipped rules."""
        Path("/run/prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "3s", "evaluation_interval": "3s"}, "rule_files": [f"{self.checkout}/deploy/monitoring/alerts.yml"],
            "scrape_configs": [{"job_name": "braid", "static_configs": [{"targets": [f"10.0.0.{it}:8400" for it in self.nodes]}]}]}))
        subprocess.Popen(["prometheus", "--config.file=/run/prometheus.yml", "--storage.tsdb.path=/run/tsdb", "--web.listen-address=127.0.0.1:9090"],
                         stderr=subprocess.DEVNULL)

        def scraped() -> bool:
            try:
                return len(self.query("braid_ready")) == len(self.nodes)
            except OSError:
                return False
        assert within(40, scraped)

    def query(self, text: str) -> Any:
        return json.loads(get("http://127.0.0.1:9090/api/v1/query?query=" + urllib.parse.quote(text)))["data"]["result"]

    def alerts(self) -> list[str]:
        """Those that are pending or firing."""
        return sorted({it["metric"]["alertname"] for it in self.query("ALERTS")})

    def logged(self, host: int, text: str) -> list[str]:
        return [it for it in (self.out / f"node{host}.log").read_text().splitlines() if text in it]
