#!/usr/bin/env python3
"""usage: copies.py CHECKOUT SEED [SECONDS]   Two sites under Copies.java and seeded faults.

The topic has a mirror and an archive. It is switched twice, and then either switched again or promoted by force.
The record is judged against H1 to H7, H9 to H12, H15, N73 and G5.1.
"""
import sys

sys.dont_write_bytecode = True
import json
import random
import re
import signal
import time
from collections import Counter, defaultdict
from time import sleep

from box import *

SITES = [[1, 2, 3], [11, 12, 13]]
SEEDS = [",".join(f"10.0.0.{h}:7400" for h in it) for it in SITES]
GROUPS = ["strict", "relaxed", "pass", "dl", "dlpass", "slow"]


def main(out):
    seed, seconds = int(sys.argv[2]), int((sys.argv[3:] or [20])[0])
    r = random.Random(seed)
    settings = {"lane-messages-per-second": r.choice([3000, 4000]), "merge-quiet-millis": r.choice([1000, 30000]), "segment-bytes": "1MiB",
                "io-threads": 1, "commit-pace-nanos": 20_000_000, "producer-window-millis": 15000}
    retention, forced = r.choice(["4s", "15s", "24h"]), r.random() < .5
    b = Box(sys.argv[1], out, 3, settings, ["Load.java", "Copies.java"])
    b.say("seed", seed, settings, retention, "forced" * forced)
    copiers, down, ends = {}, set(), []

    def start(h, **more):
        b.seeds = SEEDS[h > 10]
        b.start(h, **more)

    def cli(command, era):
        return b.cli(command, seeds=SEEDS[era % 2])

    def sites(era):
        return "--from", SEEDS[era % 2], "--to", SEEDS[1 - era % 2]

    def copier(kind, era, n):
        how = sites(era) if kind == "mirror" else ("--archive", out / f"archive{era}", "--seeds", SEEDS[era % 2])
        copiers[kind, era, n] = b.spawn(101 + n, f"{kind}{era}", kind, "run", "pay", *how, options="-XX:+UseSerialGC -Xmx300m")

    def restore(era):
        b.mend()
        for h, it in b.nodes.items():
            if it and it.poll() is not None:
                b.say("BROKEN D8", h, it.returncode)
            if it and it.poll() is None:
                it.send_signal(signal.SIGCONT)
            elif h not in down:
                start(h)
        for key, it in list(copiers.items()):
            it.send_signal(signal.SIGCONT)
            if it.poll() and key[1] == era:
                it.returncode == -9 or b.say("ended", key, it.returncode)
                copier(*key)

    def fault(era):
        site = r.choice(SITES)
        h, kind = r.choice(site), r.choice(["kill", "term", "pause", "power", "peers", "link", "client", "copier", "copier", "frozen", "frozen"])
        others, key = [it for it in site if it != h], (r.choice(["mirror", "archive"]), era, r.randrange(2))
        b.say("fault", kind, h, key)
        if kind == "copier": copiers[key].kill(); copiers[key].wait()
        elif kind == "frozen": copiers[key].send_signal(signal.SIGSTOP)
        elif not b.nodes[h]: pass
        elif kind == "kill": b.kill(h)
        elif kind == "term": b.kill(h, signal.SIGTERM)
        elif kind == "pause": b.nodes[h].send_signal(signal.SIGSTOP)
        elif kind == "power": b.power_off(h)
        elif kind == "peers": b.cut([h], others)
        elif kind == "link": b.cut([h], others[:1])
        elif kind == "client": b.drop(*r.sample([[r.choice([100, 100, 101, 102])], r.choice([[h], site])], 2))

    def read(era):
        return b.spawn(None, "read", "read", "pay", "--json", "--archive", out / f"archive{era}", "--bookmark", out / f"bookmark{era}", "--count",
                       r.choice([300, 10**6]), "--seeds", SEEDS[era % 2], stdout=(out / f"read{era}").open("a"))

    for h in [*SITES[1], 100, 101, 102]:
        b.add_host(h)
        h >= 100 or start(h, format=3)
    assert within(90, lambda: all(cli("cluster health", it)[0] == 0 for it in (0, 1)))
    assert cli(f"topic create pay --lanes 2 --retention {retention}", 0)[0] == 0
    load = b.spawn(100, "load", "java", "Copies", *SEEDS, b.origin, out, seed,
                   options=f"-XX:+UseSerialGC -Xmx500m -Dbad={r.choice([100, 400])} -Dreshape={r.choice([9000, 12000])}")
    assert within(40, (out / "ready").exists)
    for era in range(3):
        assert within(90, lambda: all(cli("cluster health", it)[0] == 0 for it in (0, 1)))
        for key in [(kind, era, n) for kind in ("mirror", "archive") for n in (0, 1)]:
            copier(*key)
        assert within(60, lambda era=era: restore(era) or all(re.search("INFO.*ing pay to", (out / f"{it}{era}.log").read_text()) for it in ("mirror", "archive")))
        (out / "rest").unlink(missing_ok=True)
        (out / ("go" if era == 0 else f"switched{era}")).touch()
        end, reader = b.now() + seconds, read(era)
        while b.now() < end:
            for _ in range(r.choice([1, 1, 2])):
                fault(era)
            sleep(r.choice([.5, 2, 4, 7]))
            restore(era)
            reader = reader if reader.poll() is None else read(era)
            sleep(r.choice([1, 3, 5]))
        reader.wait()
        if era == 2 and forced:
            (out / "lost").touch(); (out / "calm").touch()
            copiers["mirror", era, 0].send_signal(signal.SIGSTOP)
            b.power_off(*SITES[0]); down.update(SITES[0])
            assert within(60, lambda: cli("mirror promote pay --force", 1)[0] == 0)
            restore(3)
        for attempt in range(0 if down else 12):
            switch = b.spawn(102, "switch", "mirror", "switch", "pay", *sites(era), "--wait", "12s", stdout=(out / "switch.log").open("a"))
            if attempt or r.random() < .6:
                (out / "rest").touch()
            if attempt < 2:
                sleep(r.uniform(1, 5)); fault(era); sleep(r.uniform(0, 5))
                r.random() < .3 and switch.kill()
                restore(era)
            b.say("switch", switch.wait())
            restore(era)
            if switch.returncode == 0:
                break
        assert down or switch.returncode == 0
        ends.append(b.now())
        (out / "rest").touch()
        assert down or within(60, lambda era=era: restore(era) or "is 0.0 s behind" in cli(f"archive status pay --archive {out}/archive{era}", era)[1])
        for key, it in copiers.items():
            key[0] == "mirror" and key[1] == era or it.kill()
    (out / "switched3").touch(); (out / "rest").unlink(); sleep(3); (out / "calm").touch()

    def drained():
        status, text = cli("group list pay --json", 1)
        return status == 0 and all(it["lag_messages"] + it["lag_seconds"] + it["unanswered_lanes"] == 0 for it in json.loads(text)) \
            and all('"parked":[]' in cli(f"group describe pay {it} --json", 1)[1] for it in ("dl", "dlpass"))
    b.say("load ended", within(90, (out / "done").exists), "drained", within(60, drained))
    final = cli("read pay --json", 1)[1]
    load.kill()
    for it in copiers.values():
        it.kill()
    restoring = b.spawn(None, "restore", "archive", "restore", "pay", "--as", "back", "--messages", "all", "--archive", out / "archive1", "--seeds", SEEDS[1])
    sleep(r.uniform(1, 3)); b.kill(h := r.choice(SITES[1])); start(h)
    restored = restoring.wait() == 0 and cli("read back --json", 1)[1]
    archives = [cli(f"read pay --json --offline --archive {out}/archive{era}", 1)[1] for era in range(3)]
    for h in [h for h, it in b.nodes.items() if it]:
        b.kill(h)
    for it in [b.spawn(None, "plans", "java", "Copies", "plans", out / f"archive{era}", stdout=(out / f"plans{era}").open("w")) for era in range(3)]:
        it.wait()
    return judge(out, final, archives, restored, ends, forced, retention, time.time() - b.now())


def judge(out, final, archives, restored, ends, forced, retention, origin):
    cases, breaks, rows = Counter(), defaultdict(list), defaultdict(list)

    def check(promise, ok, *why):
        cases[promise] += 1
        ok or breaks[promise].append(why)

    for line in (out / "copies.rows").read_text().splitlines():
        rows[line[0]].append(line.split("\t")[1:])
    sub, sent = {int(it[1]): it[2] for it in rows["S"]}, {int(it[1]): float(it[0]) for it in rows["S"]}
    answers = {int(n): (outcome, id, int(era)) for _, n, outcome, id, era in rows["A"]}

    def parse(text):
        some = [json.loads(it) for it in text.splitlines() if '"value"' in it]
        for it in some:
            outcome, id, _ = answers.get(int(it["value"].split(":")[0]), ("", "", 0))
            check("G5.1 H9 IDs", outcome != "NOT_WRITTEN" and (outcome != "OK" or id == it["id"]), it, outcome, id)
        return [int(it["value"].split(":")[0]) for it in some]

    lists = {"final": parse(final), "restored": parse(restored or "")}
    for era in range(3):
        lists |= {f"archive{era}": parse(archives[era]), f"read{era}": parse((out / f"read{era}").read_text())}
    acked = {n for n, it in answers.items() if it[0] == "OK"}
    stored = acked.union(*lists.values(), (int(it[1]) for it in rows["D"]))
    before, newest = {}, {}
    for n in sorted(stored):
        before[n], newest[sub[n]] = newest.get(sub[n]), n

    def gapless(promise, name, some):
        last = {}
        for n in some:
            check(promise, last.get(sub[n], before[n]) == before[n], name, n, "after", last.get(sub[n]))
            last[sub[n]] = n

    for name, some in lists.items():
        gapless("H1 H2 H4 H6 H9 order", name, some)
    owed = {n for n in acked if not forced or answers[n][2] < 2} | set(lists["final"])
    for era in range(3 - forced):
        has = set(lists[f"archive{era}"]).union(*(lists[f"archive{it}"] for it in range(era)))
        for n in acked:
            answers[n][2] != era or check("H3", n in has, era, n)
            answers[n][2] != era or check("N73", sent[n] < ends[era], era, n)
    if retention == "24h" or '"earlier_expired":false' in final:  # A read of a copy says true.
        check("H11", owed <= set(lists["final"]), sorted(owed - set(lists["final"]))[:9])
    not restored or check("H6", sorted(lists["restored"]) == sorted(lists["archive1"]))
    check("J21", not rows["N"], rows["N"][:2])
    handled = {g: {} for g in GROUPS}
    for t, n, g, *rest in rows["D"]:
        check("H10 order", before[int(n)] is None or before[int(n)] in handled[g], g, t, n, sub[int(n)], "lacks", before[int(n)], rest)
        handled[g].setdefault(int(n), float(t))
    for g in GROUPS:
        for n in owed:
            check("H10", n in handled[g], g, n, sub[n], sent[n])
    for era in range(3):
        archived = set()
        for line in (out / f"plans{era}").read_text().splitlines():
            number, scope, new, plan = line.split("\t")
            archived |= set(map(int, new.split()))
            plan = plan.split()
            written = (out / f"archive{era}/pay/manifests/{0:015}/{int(number):015}").stat().st_mtime - origin
            gapless("H6 plans", (era, number, scope), [int(it) for it in plan if it.isdigit()])
            for g in GROUPS:
                skipped = archived - {int(it) for it in plan[plan.index(g) if g in plan else len(plan):] if it.isdigit()}
                skipped = [n for n in skipped if handled[g].get(n, 1e9) > written + .1]
                check("H7 plans", not skipped, era, number, scope, g, round(written, 1), [(n, sub[n]) for n in skipped[:4]])
    print(dict(cases), Counter(it[0] for it in answers.values()))
    for promise, some in breaks.items():
        print("BROKEN", promise, len(some), *some[:8], sep="\n    ")
    return int(bool(breaks))


enter(main, 700)
