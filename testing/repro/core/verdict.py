#!/usr/bin/env python3
"""usage: verdict.py FOLDER. Judges the record of storm.py."""
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

out = Path(sys.argv[1])
rows, breaks = defaultdict(list), defaultdict(list)
for file in out.glob("*.rec"):
    for line in file.read_text().split("\n")[:-1]:
        rows[line[:1]].append(line.split()[1:])
print({k: len(v) for k, v in rows.items()}, "unanswered", dict(rows["O"]))
saved = {(s[0], int(s[1])): s for s in rows["S"]}
last, busy, place, clock, first, begins, ends = Counter(), {}, {}, {}, {}, {}, {}
for d in sorted(rows["D"], key=lambda it: int(it[8])):
    group, worker, sub, seq, name, lane, offset, began, ended, ok, millis = d
    seq, began, ended = int(seq), int(began), int(ended)
    if (sub, seq) in saved and saved[sub, seq][4] != name or lane != "0" and place.setdefault((sub, seq), (lane, offset)) != (lane, offset):
        breaks["two copies"].append(d)
    if (group, sub) in busy and int(busy[group, sub][9]) > began:
        breaks["overlap"].append((busy[group, sub], d))
    else:
        busy[group, sub] = d
    begins.setdefault((group, lane), began)
    if seq > last[group, sub] + 1:
        breaks["gap in " + group].append((last[group, sub], d))
    if ok == "1" and (group, sub, seq) not in first:
        first[group, sub, seq] = began
        last[group, sub] = max(seq, last[group, sub])
        if clock.get((group, sub), "") > millis:
            breaks["log time"].append(d)
        clock[group, sub] = millis
        if "bad" not in sub or "pass" not in group:
            ends[group, lane] = max(ends.get((group, lane), (0, [])), (ended, d))
groups = {it for it, _ in last}
for group in groups:
    before = {}
    for lane, _, _, *parents in sorted(rows["L"], key=lambda it: int(it[1])):
        latest = max((before.get(it, (0, [])) for it in parents), default=(0, []))
        if "relaxed" not in group and begins.get((group, lane), 1e30) < latest[0]:
            breaks["child first in " + group].append((lane, begins[group, lane], latest))
        before[lane] = max(latest, ends.get((group, lane), (0, [])))
    breaks["missing in " + group] = [(it, place.get(it)) for it in saved if (group, *it) not in first]
for kind, cases in breaks.items():
    print(kind, len(cases), *cases[:3], sep="\n   " if cases else " ")
for kind in "EFX":
    print(kind, Counter(re.sub(r"\d+", "N", " ".join(it[1:]))[:170] for it in rows[kind]).most_common(8))
faults = [json.loads(it) for it in (out / "faults").read_text().splitlines()]
for (at, kind, what), (until, *_) in zip(faults, [*faults[1:], [1e30]]):
    worst = Counter()
    for (sub, seq), s in saved.items():
        if at <= int(s[2]) < until:
            who = "-".join(sub.split("/")[1].removeprefix("bad").split("-")[:2])
            worst[who] = max(worst[who], int(s[3]) - int(s[2]))
            worst["delivery"] = max(worst["delivery"], first.get(("strict", sub, seq), 0) - int(s[3]))
    print(at, kind, what[:9], *(f"{k}={v / 1e6:.1f}" for k, v in sorted(worst.items())))
