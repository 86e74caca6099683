"""A topic is mirrored to a second site while its copiers and nodes fail."""
from __future__ import annotations

import re
import subprocess
from time import sleep
from typing import Any

import record
from hardware import within
from judge import Judge

from timetables import timetable
from timetables.archive import (
    MOST_MISSING_SECONDS,
    braid,
    fail_copiers,
    judge_groups,
    judge_lines,
    parse,
)

WEST = "127.0.0.1:7400"


@timetable(nodes=3)
def mirrors(s: Any) -> None:
    """As in archives, but a standby is promoted. Meanwhile a second topic is switched to that site and back, under load."""
    def start(name: str, topic: str = "pay", source: str = s.seeds, standby: str = WEST) -> Any:
        s.clients[name] = s.spawn(None, name, "mirror", "run", topic, f"--from={source}", f"--to={standby}", "--timeout=60s",
                                  options="-Xmx512m -XX:TieredStopAtLevel=1 -XX:-UsePerfData")
        return s.clients[name]

    west = s.spawn(None, "west", "server", "--format=1", f"--listen={WEST}", "--data=/run/west",
                   *(f"--{name}={value}" for name, value in s.settings.items()))
    s.command("topic create moved --lanes 3")
    saved: list[int] = []
    for source, standby in (s.seeds, WEST), (WEST, s.seeds):
        start("mover", "moved", source, standby)
        saved += range(switch_under_load(s, source, standby))
    stored = [int(it["value"]) for it in parse(braid(s, "read moved --json", f"--seeds={s.seeds}"))]
    s.fact("H11", saved and stored == saved, f"{len(saved)} were acknowledged, and {len(stored)} are stored")

    fail_copiers(s, start)
    with s.fault("every node loses its power in a sale"):
        s.await_seal("SPLIT")
        sleep(1)
        with s.outage():
            lost = s.now()
            s.power_off(*s.nodes)
            with s.outage(total=True):
                for name in "copier0", "copier1":  # or they would fence the old site, whose load goes on
                    s.fact("H9", s.clients[name].poll() is None, f"{name} has ended")
                    s.kill_clients(name)
                braid(s, "mirror promote pay --force", f"--seeds={WEST}")
            s.restore()
            s.heals()
    s.end_sales()
    with s.without_clients():
        judge = Judge(record.read("/run/record"))
        kept = judge_lines(s, "H9", braid(s, "read pay --json", f"--seeds={WEST}"), judge, lost - MOST_MISSING_SECONDS)
        judge_groups(s, "H10", kept, judge, lost)
        s.fact("H14", "sealed: kind=SPLIT" in (s.out / "west.log").read_text(), "the standby never split")
        west.kill()


def switch_under_load(s: Any, source: str, standby: str) -> int:
    """A producer sends 0, 1, 2 and so on, until it is refused. Returns how many the source acknowledged."""
    lines = subprocess.Popen(["bash", "-c", "for ((n = 0; ; n++)); do echo $n; sleep 0.02; done"], stdout=subprocess.PIPE)
    producer = subprocess.Popen([s.braid, "produce", "moved", "--key=shop", f"--seeds={source}"], text=True,
                                stdin=lines.stdout, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    within(60, lambda: "moved.standby" in braid(s, "topic list --timeout=60s", f"--seeds={standby}"), 1)
    sleep(5)
    s.say(braid(s, "mirror switch moved", f"--from={source}", f"--to={standby}"))
    s.fact("H11", within(30, producer.poll), "the old site still takes writes")
    lines.kill()
    said = producer.communicate()[0]
    s.say(said)
    return int(re.findall(r"Saved ([\d,]+) message", said)[0].replace(",", ""))
