"""A topic that keeps its messages for 3 s is archived or mirrored, with credentials, while groups are parked and sought."""
from __future__ import annotations

import json
import shutil
import signal
from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Any

import record
from hardware import sh, within
from judge import Judge

from timetables import timetable
from timetables.archive import (
    MOST_MISSING_SECONDS,
    braid,
    fail_copiers,
    judge_lines,
    number_of,
    parse,
)

STORE = Path("/run/store/archive")
WEST = "--seeds=127.0.0.1:7400", "--credentials=/run/west-keys/admin"
COPIER = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:-UsePerfData"


@timetable(nodes=3, tls=True)
def archives_brief(s: Any) -> None:
    """As in archives, with short retention, credentials, parked and sought groups, and a store that goes and fills."""
    def start(name: str) -> Any:
        s.clients[name] = s.spawn(None, name, "archive", "run", "brief", place, east, "--credentials=/run/keys/copier",
                                  "--timeout=60s", options=COPIER)
        return s.clients[name]

    def fail_store() -> None:
        away = STORE.rename(STORE.with_name("away"))
        sleep(6)
        away.rename(STORE)
        sleep(4)
        sh(f"cat /dev/zero >{away} || true")
        sleep(6)
        s.fact("O3", shutil.disk_usage(STORE).free < 1 << 20, "the store was not full")
        away.unlink()

    def newest() -> tuple[str, int]:
        lines = braid(s, "read brief --offline --json", place)
        return lines, json.loads(braid(s, "archive status brief --offline --json", place))["newest_manifest"]

    place, east = f"--archive={STORE}", f"--seeds={s.seeds}"
    sh(f"mkdir {STORE.parent} && mount -t tmpfs -o size=100m none {STORE.parent}")
    allow(s, "/run/keys", "administer brief*", "produce brief.archive-*", "consume brief* group archive-*")
    sought = copy_under_faults(s, start, fail_store)
    lost, (archived, manifest) = lose_the_site(s, newest)
    asked = s.now()
    everything = braid(s, "read brief --json", place, east)
    with s.without_clients():
        judge = judge_of_brief()
        judge_lines(s, "H4", everything, judge, asked)
        kept = judge_lines(s, "H6", archived, judge, lost - MOST_MISSING_SECONDS)
        sh(f"{s.braid} credentials --dir /run/west-keys --node 1=127.0.0.1")
        west = start_west(s, "--format=1")
        s.say(braid(s, f"archive restore brief --at={manifest} --timeout=60s", place, *WEST))
        judge_groups(s, "H7", kept, judge, sought, lost)
        west.kill()
    s.tell("watcher", "release")


@timetable(nodes=3, tls=True)
def mirrors_brief(s: Any) -> None:
    """As in mirrors, with short retention, credentials, parked and sought groups, and a standby that freezes and is killed."""
    def start(name: str) -> Any:
        s.clients[name] = s.spawn(None, name, "mirror", "run", "brief", f"--from={s.seeds}", "--to=127.0.0.1:7400", "--timeout=60s",
                                  "--from-credentials=/run/keys/copier", "--to-credentials=/run/west-keys/copier", options=COPIER)
        return s.clients[name]

    def fail_standby() -> None:
        nonlocal west
        west.send_signal(signal.SIGSTOP)
        sleep(6)
        west.kill()
        west.wait()
        sleep(4)
        west = start_west(s)

    def promote() -> None:
        s.kill_clients("copier0", "copier1")  # or they would fence the old site
        braid(s, "topic alter --retention 1h", standby_name(s), *WEST)
        braid(s, "mirror promote brief --force", *WEST)

    sh(f"{s.braid} credentials --dir /run/west-keys --node 1=127.0.0.1")
    for keys in "/run/keys", "/run/west-keys":
        allow(s, keys, "administer brief*", "consume brief group mirror-*")
    west = start_west(s, "--format=1")
    sought = copy_under_faults(s, start, fail_standby)
    lost, _ = lose_the_site(s, promote)
    with s.without_clients():
        judge = judge_of_brief()
        kept = {number_of(it) for it in parse(braid(s, "read brief --json", *WEST))}
        due = {number for number, it in judge.messages.items() if it.acked < lost - MOST_MISSING_SECONDS}
        s.fact("H14", min(due) not in kept, "the standby has dropped nothing")
        judge_groups(s, "H10", kept | due, judge, sought, lost)
        west.kill()
    s.tell("watcher", "release")


def allow(s: Any, keys: str, *rights: str) -> None:
    sh(f"{s.braid} credentials --dir {keys} --token copier " + " ".join(f"--allow 'copier {it}'" for it in rights))


def start_west(s: Any, *options: str) -> Any:
    return s.spawn(None, "west", "server", *options, "--id=1", "--listen=127.0.0.1:7400", "--data=/run/west",
                   "--credentials=/run/west-keys/node-1", "--access=/run/west-keys/access.rules")


def standby_name(s: Any) -> str:
    return str(json.loads(braid(s, "mirror status brief --json", *WEST))[0]["name"])


def copy_under_faults(s: Any, start: Callable[[str], Any], fail_copy: Callable[[], None]) -> float:
    """Returns the time from which the group that was sought is owed everything."""
    s.command("topic create brief --lanes 3 --retention 3s")
    for group in "ledger", "poisoned":
        s.work("brief", group, "concurrent", "batch")
        s.owe("brief", group)
    sleep(4)  # The nodes read their new rules.
    start("copier0")
    s.fact("O3", within(60, lambda: "ing brief" in (s.out / "copier0.log").read_text()), "no copier started")
    for kind in "plain", "relayed":
        s.produce("brief", kind, 50)
    sleep(10)  # A parked sub-key holds its lane at a standby. So none is parked until the groups have passed the first messages.
    s.command("group alter brief poisoned --dead-letter-topic brief-dead --attempts 2")
    s.tell("watcher", "reshape", "brief")
    sleep(4)
    s.tell("watcher", "cease", "brief")
    fail_copy()
    s.fact("O3", s.clients["copier0"].poll() is None, "a copier did not outlast the failure of its copy")
    s.kill_clients("copier0")
    fail_copiers(s, start)
    s.command("consume brief --group sought --count 1 --json")
    asked = s.now()
    s.command("group seek brief sought --to beginning")
    sleep(4)
    return float(asked)


def lose_the_site(s: Any, meanwhile: Callable[[], Any]) -> tuple[float, Any]:
    with s.fault("every node loses its power"), s.outage():
        for name in "copier0", "copier1":
            s.fact("O3", s.clients[name].poll() is None, f"{name} has ended")
        lost = s.now()
        s.power_off(*s.nodes)
        with s.outage(total=True):
            found = meanwhile()
        s.restore()
        s.heals()
    s.end_sales()
    return lost, found


def judge_of_brief() -> Judge:
    judge = Judge(record.read("/run/record"))
    judge.messages = {number: it for number, it in judge.messages.items() if it.send.topic == "brief"}
    return judge


def judge_groups(s: Any, promise: str, copied: set[int], judge: Judge, sought: float, lost: float) -> None:
    """At the second site, each must get all that was copied and that it had not handled, however old that is."""
    for group, since in ("ledger", 0), ("poisoned", 0), ("sought", sought):
        given = {number_of(it) for it in parse(braid(s, f"consume brief --group={group} --json --idle=5s", *WEST))}
        handled = {it.n for it in judge.groups["brief", group] if it.ok and it.end < lost + 0.1}
        owed = {it for it in copied - handled if judge.messages[it].send.at >= since}
        s.say(group, "is owed", len(owed), "and gets", len(given))
        s.fact(promise, owed <= given, f"{group} skips {[str(judge.messages[it]) for it in sorted(owed - given)[:3]]}")
        s.fact("O3", owed or group == "ledger", f"{group} was owed nothing")
