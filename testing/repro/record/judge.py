#!/usr/bin/env python3
"""usage: judge.py FOLDER [spoil]   Judges a record that mix.py kept. With `spoil`, proves itself on spoiled copies.

Rows: S send, A its answer, N a named receipt, D a handler's call, W a worker's end, C a command, K a seek, O a release, P its answer,
L a lane, Z a seal, F a fault, U nodes stopped after `can-stop`, Q an answer with its bounds, X an error, { a line of `read`.
"""
import gc
import json
import re
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from functools import cache
from itertools import accumulate
from math import inf
from pathlib import Path
from types import SimpleNamespace as It


def millis(text):
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


@cache
def hashed(text):
    h, m = 0xcbf29ce484222325, 2**64 - 1
    for byte in text.encode():
        h = (h ^ byte) * 0x100000001b3 & m
    h = (h ^ h >> 33) * 0xff51afd7ed558ccd & m
    h = (h ^ h >> 33) * 0xc4ceb9fe1a85ec53 & m
    return h ^ h >> 33


def read(folder):
    rows = defaultdict(list)
    for path in sorted([*folder.glob("*.rows"), *folder.glob("*.final")]):
        lines = []
        for text in Path(path).read_text().splitlines(True):
            if not text.endswith("\n"):
                continue
            if text[0] == "{":
                it = json.loads(text)
                if "braid.dead-letter.id" in it["headers"]:
                    producer, number = it["id"].split("-")[:2]  # The producer's high bits change with the log's leader.
                    rows["letters"].append([f"{producer[-7:]} {it['key']} {it['sub_key']}", number])
                lines.append([int(it["value"].split(":")[0]), it["headers"].get("braid.dead-letter.id", it["id"]), it["lane"], it["offset"], it["log_time"]])
            else:
                kind, *fields = text[:-1].split("\t")
                if kind == "C" and fields[2].startswith("read"):
                    kind, fields, lines = "read", fields + [lines], []
                rows[kind].append(fields)
        if path.suffix == ".final":
            rows[path.stem] = lines
    return rows


def judge(rows):
    cases, breaks = Counter(), defaultdict(list)

    def check(promise, holds, *why):
        cases[promise] += 1
        if not holds:
            breaks[promise].append(why)

    sent = {int(n): It(n=int(n), t=float(t), topic=topic, who=who, sub=(topic, key, sub), acked=inf, answers=[], id=None, place=None, at=None)
            for t, n, topic, who, key, sub, _ in rows["S"]}
    lanes = {int(i): It(start=int(a), end=int(b), epoch=int(e), parents=json.loads(p)) for _, i, _, a, b, e, p in rows["L"]}
    check("A1", len(lanes) == len(rows["L"]), "a lane's ID has two meanings")
    faults = [It(begin=float(b), end=float(e), kind=k, node=int(h), who=w, since=float(s), alone=a == "1") for b, e, k, h, w, s, a in rows["F"]]
    for t, n, outcome, id, why in rows["A"]:
        m = sent[int(n)]
        m.answers.append(outcome)
        check("N22", m.id in (None, id), m, id)
        m.id = id
        if outcome == "OK":
            m.acked = float(t)
        else:
            check("B15 J11", why.startswith("true"), m, why)
    stored = Counter()
    for t, n, status, id in rows["N"]:
        stored[n] += status == "STORED"
        check("N48 N49 J21", stored[n] < 2 and id == sent[int(n)].id, t, n, status, id)
    for b, e, promise, least, most, got, text in rows["Q"]:
        check(promise, int(least) <= int(got) <= int(most), b, e, least, most, got, text)

    places = {}
    def sighting(n, id, lane, offset, time):
        m = sent[n]
        check("B12 J1", m.id in (None, id), m, id)
        if lane:
            m.place = m.place or (lane, offset, time)
            check("B13 D4 J20 A1", m.place == (lane, offset, time) and places.setdefault((lane, offset), n) == n, m, lane, offset, time)
    for line in rows["pay"] + [line for it in rows["read"] for line in it[-1]]:
        sighting(*line)
    calls = defaultdict(list)
    for b, e, who, topic, group, n, id, lane, offset, time, attempt, ok, whole, bad in rows["D"]:
        sighting(int(n), id if whole == "1" else "changed", int(lane), int(offset), int(time))
        check("N38", attempt == "1" or bad != "0", b, group, n, attempt)
        calls[topic, group].append((float(b), float(e), who, sent[int(n)], int(lane), ok == "1", bad != "0"))

    # What is stored, and its order.
    final, order = {line[0] for line in rows["pay"]}, defaultdict(list)
    for m in sent.values():
        check("D5 G5.3", m.answers and "OTHER" not in m.answers, m)
        if m.acked < inf:
            check("B7 B8 D10 N6" if m.topic == "pay" else "G1.6", m.n in final if m.topic == "pay" else m.place, m)
        elif m.answers[-1:] == ["NOT_WRITTEN"]:
            check("G5.1", not m.place, m)
        if m.place:
            order[m.sub].append(m)
            if lane := lanes.get(m.place[0]):
                check("B6 W2", lane.start <= (hashed(m.sub[1]) >> 26 << 24 | hashed(m.sub[2]) >> 40) < lane.end, m)
    check("N19", len({m.id for m in sent.values() if m.id}) == sum(bool(m.id) for m in sent.values()))
    for sub, list_ in order.items():
        known = all(m.place[0] in lanes for m in list_)
        list_.sort(key=lambda m: (lanes[m.place[0]].epoch, m.place[1]) if known else (m.place[2], m.place[1] if sub[0] == "pay" else m.n))
        last, latest = {}, 0
        for at, m in enumerate(list_):
            m.at = at
            check("D2 J3", last.get(m.who, 0) < m.n, m)
            check("N17", latest < m.acked, m)
            check("G1.11", list_[max(0, at - 1)].place[2] <= m.place[2], m)
            last[m.who], latest = m.n, max(latest, m.t)

    # Groups.
    def failed(who, b, e):
        return any(f.who and who.startswith(f.who) and f.since < e + 1 and b < f.end + 3 for f in faults) or (who, group) in aborted and aborted[who, group] < e + .01
    aborted = {(who, group): float(t) for t, who, _, group, how, _ in rows["W"] if how == "abort"}
    for t, who, topic, group, how, what in rows["W"]:
        check("G1.9 N45", (how != "failed" or group == "limited" and "its limit" in what) and (how != "closed" or float(what) < 60), t, who, group, what)
    skipped = {it[2].split()[-1] for it in rows["C"] if it[2].startswith("group skip") and (it[3] == "0" or re.search("may have been|timed out|gave up", it[4]))}
    discards = Counter((topic, key, sub) for _, _, topic, _, key, sub, n, _ in rows["O"] if n == "1")
    owed_at = {}
    for (topic, group), list_ in calls.items():
        list_.sort(key=lambda it: it[0])
        promise = {"dl": "G9.3 G9.4", "dlpass": "G9.4 G9.6", "pass": "G2.2 G9.6", "skip": "G9.1", "relaxed": "G3.1"}.get(group, "B9 B10")
        seeks = [(float(b), float(e), rc == "0", float(since)) for b, e, g, rc, since in rows["K"] if g == group]
        busy, done, next_, left, begun, excused, previous = {}, {}, Counter(), Counter(discards if group == "dl" else {}), {}, set(), {}
        seek, since, pending, settled = (0, 0, True, 0), 0, seeks[::-1], {}
        for b, e, who, m, lane, ok, bad in list_:
            while pending and pending[-1][0] <= b:
                seek, done, next_, promise = pending.pop(), {}, Counter(), "G1.10 N31 G2.3"
                since = seek[3]
            if (other := busy.get(m.sub)) and other[:3] != (b, e, who):
                check("D3", other[1] <= b or failed(other[2], *other[:2]) or failed(who, b, e), group, m.sub, other, (b, e, who))
            busy[m.sub] = (b, e, who)
            if m.at is None:
                continue
            begun.setdefault(lane, (b, m.n))
            if seek[2] and b > seek[1] + 3:
                missing = [it for it in order[m.sub][next_[m.sub]:m.at] if it.n not in done and it.t > since and not (group == "skip" and it.id in skipped)]
                if ok and len(missing) <= left[m.sub]:
                    left[m.sub] -= len(missing)
                    excused.update(it.n for it in missing)
                    missing = []
                if ok:
                    check(promise, not missing, group, b, who, m, "came before", missing[:1], len(missing))
                    next_[m.sub] = max(next_[m.sub], m.at + 1)
            if ok and group not in ("skip", "dl"):  # A sub-key may jump forward once for each seek.
                was = previous.get(m.sub)
                if was and settled.get(m.sub, len(seeks)) == len(pending):
                    check("N31 G1.16" if seeks else "G2.5", m.at <= was[0] + 1 or failed(who, b, e) or failed(*was[1:]), group, b, who, m, "jumped from", was)
                if seek[2] and (b > seek[1] + 3 or was and m.at != was[0] + 1 and b > seek[1]):
                    settled[m.sub] = len(pending)
                previous[m.sub] = (m.at, who, b, e)
            if ok:
                done.setdefault(m.n, e)
        if pending:
            done, since = {}, pending[0][3]
        if any(it[3:5] == [group, "failed"] and float(it[0]) > since for it in rows["W"]):
            continue
        tried = defaultdict(list)
        for b, e, who, m, *_ in list_:
            tried[m.sub].append(b)
            tried[m.id].append(b)
        for b, e, *whose, letters in rows["P"]:  # A release that was answered is replayed before it is asked for again.
            again = [float(it[0]) for it in rows["O"] if it[2:6] == whose and float(it[0]) > float(e)]
            if whose[:2] == [topic, group] and int(letters) and not seeks:
                check("G9.4 N4", any(float(b) < t < min(again, default=inf) + 3 for t in tried[(topic, *whose[2:])]), "a lost release", b, e, whose, again[:1])
        for b, e, command, rc, _ in rows["C"]:
            if rc == "0" and command.startswith(f"group skip {topic} {group} "):
                check("G9.1", max(tried[command.split()[-1]], default=0) < float(e), b, command)
            elif rc == "0" and command.startswith(f"group dead-letter pay {group} ") and topic == "pay" and not seeks:
                check("G9.3 N4", any(it[1] == command.split()[-1] for it in rows["pay-" + group]) or max(tried[command.split()[-1]]) > float(e), b, command)
        its = [m for m in sent.values() if m.topic == topic and m.place and m.t > since and m.n not in excused and not (group == "skip" and m.id in skipped)]
        for m in its:
            if m.n not in done and left[m.sub]:
                left[m.sub] -= 1
                done[m.n] = 0
            check(promise, m.n in done, group, "never got", m)
        if not seeks:
            its.sort(key=lambda m: m.acked)
            owed_at[topic, group] = [m.acked for m in its], list(accumulate(((done.get(m.n, inf), m.n) for m in its), max))
        if group in ("strict", "pass", "skip", "dl"):
            stuck = {m.sub for _, _, _, m, _, _, bad in list_ if bad and group in ("pass", "dl")}
            ends = defaultdict(lambda: (0, 0))
            for m in its:
                if m.sub not in stuck:
                    ends[m.place[0]] = max(ends[m.place[0]], (done.get(m.n, inf), m.n))
            for id, lane in sorted(lanes.items(), key=lambda it: it[1].epoch):
                before = max([ends[it] for it in lane.parents], default=(0, 0))
                ends[id] = max(ends[id], before)
                if id in begun and lane.parents:
                    check("B11 N18", before[0] <= begun[id][0], group, id, begun[id], before)
    letters = Counter()
    for parked, number in rows["letters"]:
        check("G9.3", int(number) <= letters[parked], parked, number)
        letters[parked] = max(letters[parked], int(number) + 1)
    for topic in "pay-dl", "pay-dlpass":
        for n, id, *_ in rows[topic]:
            check("O8", sent[n].id == id, topic, n, id)

    # Reports.
    acks = sorted(m.acked for m in sent.values() if m.topic == "pay")
    sends = sorted(m.t for m in sent.values() if m.topic == "pay" and m.place)
    for b, e, command, rc, text in rows["C"]:
        b, e = float(b), float(e)
        if command == "cluster health":
            for f in faults:
                if f.kind in ("kill", "term", "pause", "power", "wipe", "isolate") and f.since < b and e < f.end:
                    check("O2", rc != "0" or f'"m{f.node}","state":"UP"' not in text, b, f, text)
        elif rc == "0" and text.rstrip().endswith("]") and command in ("group list pay", "topic list"):
            for it in json.loads(text):
                if it["name"] in ("idle", "pay"):
                    count, partial = it.get("lag_messages", it.get("messages")), it.get("unanswered_lanes", it.get("partial"))
                    least, most = 0 if partial else bisect_left(acks, b), bisect_right(sends, e)
                    check("O8" if it["name"] == "idle" else "N3", least <= count <= most, b, e, command, least, count, most)
                elif it["name"] in ("strict", "relaxed", "pass") and not it["lag_messages"] + it["lag_seconds"] + it["unanswered_lanes"]:
                    times, ends = owed_at.get(("pay", it["name"]), ([], []))
                    if at := bisect_left(times, b):
                        check("O8", ends[at - 1][0] <= e, b, it, ends[at - 1])

    # Reads.
    marks = defaultdict(lambda: It(seen=set(), next=Counter(), gaps=False, since=None))
    by_topic = {t: [m for m in sent.values() if m.topic == t and m.place] for t in ("pay", "short")}
    for b, e, command, rc, text, lines in rows["read"]:
        words = command.split()
        flags = dict(zip(words[2::2], words[3::2]))
        mark = marks[flags.get("--bookmark", b)]
        mark.gaps |= "missing:" in text
        low, high = (millis(flags["--from"]), millis(flags["--to"])) if "--to" in flags else (0, inf)
        for n, *_, time in lines:
            m = sent[n]
            whole = words[1] == "pay" and not low
            check("H1 H2", n not in mark.seen and low <= time < high and flags.get("--key", m.sub[1]) == m.sub[1]
                  and (m.at == mark.next[m.sub] if whole else m.at >= mark.next[m.sub]), b, command, m)
            mark.seen.add(n)
            mark.next[m.sub] = m.at + 1
        for lane, first, last in re.findall(r"missing: lane (\d+), offsets (?:from )?(\d+)(?: to (\d+))?", text):
            mark.seen.update(m.n for m in by_topic[words[1]] if m.place[0] == int(lane) and int(first) <= m.place[1] <= int(last or 1e18))
        if '"from":null' in text and '"earlier_expired":true' in text:
            check("H1 (read-claims-the-beginning)", '"finished":true' not in text, b, command)
        elif '"finished":true' in text:
            low = millis(it[1]) if (it := re.search(r'"from":"(.*?)"', text)) else low
            missing = [m for m in by_topic[words[1]] if m.acked < float(b) and m.n not in mark.seen and low <= m.place[2] < high
                       and flags.get("--key", m.sub[1]) == m.sub[1] and flags.get("--sub-key", m.sub[2]) == m.sub[2]]
            check("H1 H2", not missing, b, e, command, len(missing), sorted({m.place[0] for m in missing}), missing[:1], text[-200:])
            mark.seen.update(m.n for m in missing)
            if words[1] == "short" and "--bookmark" not in flags:
                check("N30", all(m.n in mark.seen for m in by_topic["short"] if float(e) - 4 < m.t and m.acked < float(b)
                                 and flags.get("--key", m.sub[1]) == m.sub[1]), b, command, text)

    # Time: only for one failed node, in a cluster that was healthy.
    patient = [m for m in sent.values() if m.acked < inf and m.topic == "pay"]
    for f in faults:
        if f.alone and f.kind in ["kill", "term", "pause", "power", "isolate", "peers", "oneway", "link", "links", "client", "lossy", "fill", "reset", "wipe", "old", "freeze", "drain", "add"]:
            until = min([it.begin for it in faults if it.begin > f.begin], default=f.end + 10)
            worst = max(((min(m.acked, until) - m.t, m.n) for m in patient if f.begin < m.t < until), default=(0, 0))
            check("B14 G5.2", worst[0] <= 5, f, worst[0], sent.get(worst[1]))
    for b, e, hosts, text in rows["U"]:
        check("U3", '"leader":null' not in text, b, hosts, text)
    return cases, breaks


def spoil(rows):
    """Each change to the record must break its promise."""
    def change(kind, wanted, how):
        list_ = list(rows[kind])
        at = [i for i, it in enumerate(list_) if wanted(it)]
        at = at[len(at) // 2]
        list_[at:at + 1] = how(list(list_[at]))
        return {kind: list_}
    def put(index, value):
        return lambda it: [it[:index] + [value] + it[index + 1:]]
    def without(group, index=-1):
        n = [it[5] for it in rows["D"] if it[3:5] == ["pay", group]][index]
        return {"D": [it for it in rows["D"] if it[4:6] != [group, n]]}
    strict = lambda it: it[3:5] == ["pay", "strict"]
    first = next(filter(strict, rows["D"]))[5]
    spoiled = [
        ("B8", change("pay", bool, lambda it: [])), ("B13", change("pay", bool, lambda it: [it, it[:3] + [10**9, it[4]]])),
        ("G5.1", change("A", lambda it: it[2] == "OK", put(2, "NOT_WRITTEN"))), ("B12", change("D", strict, put(6, "0-0-0"))),
        ("B10", without("strict", 500)), ("G3.1", without("relaxed", 500)), ("G9.6", without("pass", 500)), ("G9.4", without("dlpass", 500)),
        ("G1.10", without("seek")), ("D3", change("D", strict, lambda it: [it, [it[0], float(it[1]) + 1, "other"] + it[3:]])),
        ("B11", {"D": [[9999, 9999] + it[2:] if strict(it) and it[5] == first else it for it in rows["D"]]}),
        ("N17", {"A": [[0] + it[1:] for it in rows["A"]]}), ("N48", change("N", lambda it: it[2] == "STORED", lambda it: [it, it])),
        ("H1", change("read", lambda it: it[2].startswith("read pay") and it[-1] and '"finished":true' in it[4], lambda it: [it[:-1] + [it[-1][1:]]])),
        ("O8", {"C": [it[:4] + [re.sub(r'"lag_messages":\d+', '"lag_messages":0', it[4])] for it in rows["C"]]}),
        ("O14.2", change("Q", lambda it: it[2] == "O14.2", put(5, 0))), ("B6", {"L": [it[:3] + [0, 1] + it[5:] for it in rows["L"]]}),
        ("D5", {"A": rows["A"][:-1]})]
    count = lambda breaks, promise: sum(len(v) for k, v in breaks.items() if promise in k.split())
    before = judge(rows)[1]
    caught = [(p, count(judge(defaultdict(list, rows | new))[1], p) > count(before, p)) for p, new in spoiled]
    print(caught)
    return int(not all(it for _, it in caught))


def main(folder, *more):
    gc.disable()
    rows = read(Path(folder))
    rows["wall"] = int(rows["S"][-1][6]) - float(rows["S"][-1][0]) * 1000
    if more:
        return spoil(rows)
    cases, breaks = judge(rows)
    for promise, list_ in breaks.items():
        print("BROKEN", promise, len(list_), "of", cases[promise], *("\n    " + str(it)[:600] for it in list_[:3]))
    print(len(rows["S"]), "sends,", len(rows["D"]), "deliveries,", len(rows["Z"]), "seals,", len(rows["F"]), "faults,", len(rows["O"]), "releases,",
          len(rows["K"]), "seeks,", len(rows["read"]), "reads,", sum(map(len, breaks.values())), "breaks")
    Path(folder, "breaks.txt").write_text("".join(f"{p} {it}\n" for p, list_ in breaks.items() for it in list_[:500]))
    Path(folder, "counts.json").write_text(json.dumps({p: [cases[p], len(breaks.get(p, ()))] for p in cases} | {"#" + k: [len(rows[k]), 0] for k in "SDZFOK"}))
    return int(bool(breaks))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
