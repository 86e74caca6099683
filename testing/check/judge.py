#!/usr/bin/env python3
"""Judges a record against testing/promises.md. `judge.py FOLDER` judges a kept record again."""
import math
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from functools import cache

import record

PROMISES = {
    "B1": "a flooding key is split",
    "B2": "stale producers fetch no maps",
    "B4": "a storm splits again",
    "B5": "idle children merge back",
    "B6": "every position has one owner",
    "B7": "no acknowledgement without a majority",
    "B8": "nothing saved is lost",
    "B9": "acknowledgement order",
    "B10": "every group gets every saved message",
    "B11": "parents first",
    "B12": "a duplicate has its original ID",
    "B13": "a resend stores no second copy",
    "B14": "a write waits at most 5 s",
    "B15": "retries end; a deleted topic saves nothing",
    "B16": "other keys' p99 under 50 ms (seconds)",
    "B17": "the same in a failover (seconds)",
    "D1": "replicas are apart",
    "D2": "a producer's send order",
    "D3": "one call at a time for a sub-key",
    "D4": "the library's retries store one copy",
    "D5": "every send is answered, with an outcome",
    "D8": "no node ends by itself",
    "G1.1": "a failed sync stops the node",
    "G1.7": "messages leave a disk's reserve",
    "G1.9": "no worker is stopped without cause",
    "G1.10": "a seek or a new group gets what it is owed",
    "G1.11": "a log's time never goes back",
    "G1.12": "health blames the wrong clocks only",
    "G1.15": "a longer retention keeps what follows",
    "G2.1": "nothing is stored after a failed send",
    "G5.1": "'not written' is true",
    "G5.3": "producers work again after the faults",
    "G8.1": "a deleted topic leaves the disks",
    "G9.2": "one bad worker dead-letters nothing",
    "G9.4": "a released message has its original ID",
    "O1": "the cluster heals",
    "O2": "health tells of nodes that are down",
    "O3": "documented commands succeed",
    "O8": "the lag shown is true",
    "O11": "a folder serves only its own node",
    "O13": "alters and drains hold",
    "O16": "a declared restore shuts out the old cluster",
    "O17": "an export gives each message, or names it",
    "O30": "a split names its key",
    "H1": "a read gives each message once, in order",
    "H4": "so does the archive, whatever fails",
    "H6": "a restore has a prefix of each sub-key",
    "H7": "no restored group skips a message",
    "H9": "a standby has a prefix of each sub-key",
    "H10": "no group skips a message at the second site",
    "H11": "a switch and back loses nothing",
    "H14": "a standby splits by its own load",
    "H27": "a read tells truly what a group has handled",
    "A1": "an offset has one message, and one time",
    "J1": "what is delivered was sent, unchanged",
    "J2": "the limits on a message",
    "J21": "a skipped or reused number is not confirmed",
    "J6": "no call outlasts its worker's close",
    "J9": "a deleted topic's workers stop",
    "J11": "a failure is final only with cause",
}
NEVER = math.inf
NO_ID = "?"  # in an answer to an outside client whose protocol gives it no ID
REPORT_SECONDS = 0.25  # the most that a producer takes to report its failures, but for stalls
HUNG_SECONDS = 0.9  # the group "hanging" has a handlerTimeout of 1 s, which begins just before the handler does
HOT_SHARE = 0.9  # of its limit. A lane with less may take 5 s to split, which is longer than a storm stays at its peak


class Message:
    def __init__(self, send):
        self.send, self.sends, self.answers = send, [], []
        self.acked = self.delivered = NEVER
        self.sub_key = send.topic, send.key, send.sub_key
        self.copies = {}  # the ID at each (lane, offset) from which it was delivered

    def __str__(self):
        it = self.send
        outcomes = [f"{answer.outcome} as {answer.id} at {answer.at:.3f}" for answer in self.answers]
        outcomes[1:-1] = ["..."] if len(outcomes) > 2 else []
        return (f"#{it.n} {it.topic}/{it.key[1:20]}/{it.sub_key[1:20]} ({it.kind.lower()} {it.producer}) "
                f"sent at {it.at:.3f}, {', '.join(outcomes) or 'unanswered'}, stored at {list(self.copies)}")


def is_replay(call):
    """A dead letter that was released has no place in a lane."""
    return call.group == "poisoned" and call.lane == 0


def overlap(span, begin, end):
    return max(0, min(span.end, end) - max(span.at, begin))


def grouped(items, key):
    groups = defaultdict(list)
    for it in items:
        groups[key(it)].append(it)
    return groups


def p99(values):
    return sorted(values)[math.ceil(len(values) * 0.99) - 1]


class Judge:
    def __init__(self, rows):
        self.rows = rows
        self.judged, self.broken, self.unclear = Counter(), Counter(), Counter()
        self.examples = defaultdict(list)  # by promise and fault
        self.longest_wait = Counter()  # by fault
        self.messages = {}
        for it in rows["send"]:
            self.messages.setdefault(it.n, Message(it)).sends.append(it)
        for it in rows["answer"]:
            message = self.messages[it.n]
            message.answers.append(it)
            if it.outcome == "saved":
                message.acked = min(message.acked, it.at)
        self.calls = sorted((it for it in rows["call"] if it.n in self.messages), key=lambda it: it.at)
        self.live_calls = [it for it in self.calls if not is_replay(it)]
        for it in self.live_calls:
            message = self.messages[it.n]
            message.copies.setdefault((it.lane, it.offset), it.id)
            message.delivered = min(message.delivered, it.at)
        self.groups = grouped(self.calls, lambda it: (it.topic, it.group))
        self.stalls, self.stalls_before = sorted(rows["stall"]), [(0, 0)]  # the latest end, and the time that they cover
        for it in self.stalls:
            end, total = self.stalls_before[-1]
            self.stalls_before.append((max(end, it.end), total + overlap(it, end, NEVER)))
        self.lanes = {it.lane: it for it in reversed(rows["lane"])}
        self.parents = {lane: it.parents for it in rows["sealed"] for lane in it.lanes}
        self.parents |= {it.lane: it.parents for it in self.lanes.values()}

    def case(self, promise, holds, at, *evidence):
        self.judged[promise] += 1
        if not holds:
            self.broken[promise] += 1
            self.examples[promise, self.fault_at(at)].append(evidence)

    def fault_at(self, at):
        return next((it for it in reversed(self.rows["fault"]) if it.at - 0.2 <= at <= it.end), None)

    def stalled(self, begin, end):
        """For how much of that time the probe saw the machine stall."""
        def until(at):
            last_end, total = self.stalls_before[bisect_right(self.stalls, (at,))]
            return total - max(0, last_end - at)
        return max(0, round(until(end) - until(begin), 6))

    def judge(self):
        for rule in (self.answers, self.retries, self.copies, self.owed, self.gaps, self.order, self.one_call,
                     self.closes, self.lineage, self.waits, self.quiet, self.sales, self.placement, self.survivors,
                     self.deletions):
            rule()
        return self

    def answers(self):
        paused = sum(it.end - it.at for it in self.rows["silent"] if it.process == "producers")
        for message in self.messages.values():
            first = message.send
            if first.kind == "ODD":
                illegal = any(it.outcome == "illegal" for it in message.answers)
                self.case("J2", illegal != first.fits and (first.fits or not message.copies), first.at, message)
            for send, answer in zip(message.sends, message.answers + [None]):
                due = send.at + send.deadline + 2 + paused
                self.case("D5", answer and answer.outcome != "other" and answer.at < due, send.at, message, answer)
            possible = {it.id for it in message.answers if it.outcome != "not-written"}
            for refused in {it.id for it in message.answers if it.outcome == "not-written"} - possible:
                self.case("G5.1", refused not in message.copies.values(), first.at, message)
        for outage in self.rows["outage"]:
            for it in self.messages.values() if outage.total else ():
                if outage.at < it.send.at < outage.end:
                    self.case("B7", it.acked > outage.end, it.send.at, it)

    def retries(self):
        """No timetable stops a producer, denies it, or keeps it from a lane for 2 minutes. So only a delete is a cause."""
        doomed = {it.topic: it.at for it in reversed(self.rows["deleting"])}
        finals = {it.n: it for it in self.rows["final"]}
        for n, it in self.messages.items():
            if any(answer.outcome in ("unknown", "not-written") for answer in it.answers):
                final = finals.get(n)
                self.case("J11", not final or final.at > doomed.get(it.send.topic, NEVER), it.send.at, it, final)
                if it.send.kind in ("RESENDING", "RETRYING", "LISTENING", "WAITING"):
                    self.case("B15", final or it.acked < NEVER, it.send.at, it, it.answers[-1].text)

    def copies(self):
        at_place, with_id, seen = {}, {}, set()
        for call in self.rows["call"]:
            it = self.messages.get(call.n)
            genuine = (it and (call.topic, call.checksum) == (it.send.topic, it.send.checksum)
                       and (len(it.answers) < len(it.sends) or any(answer.id in (call.id, NO_ID) for answer in it.answers)))
            self.case("J1", genuine, call.at, call, it)
            if is_replay(call):
                self.case("G9.4", it and call.id in it.copies.values(), call.at, call, it)
                continue
            first = at_place.setdefault((call.lane, call.offset), call)
            self.case("A1", (first.n, first.stamp) == (call.n, call.stamp) and call.stamp > 0, call.at, first, call)
            namesake = with_id.setdefault(call.id, call)
            if (call.group, call.n) in seen or namesake.n != call.n:
                keeps_id = first.n != call.n or first.id == call.id
                self.case("B12", keeps_id and namesake.n == call.n, call.at, first, namesake, call)
            seen.add((call.group, call.n))
        for it in self.messages.values():
            if it.copies:
                self.case("B13" if len(it.sends) > 1 else "D4", len(it.copies) == 1, it.send.at, it)

    def debts(self):
        """For each message that was acknowledged or delivered, and each group that is owed it: did it get it?"""
        for owed in self.rows["owed"]:
            got = {it.n for it in self.groups[owed.topic, owed.group] if it.ok and it.at >= owed.at}
            for it in self.messages.values():
                if it.send.topic == owed.topic and owed.since <= it.send.at < owed.until:
                    if it.acked < NEVER or it.copies:
                        yield owed, it, it.send.n in got

    def owed(self):
        for owed, message, got in self.debts():
            self.case(owed.promise, got, message.send.at, "group", owed.group, "never got", message)

    def gaps(self):
        for messages in grouped(self.messages.values(), lambda it: (it.send.producer, it.sub_key)).values():
            later = None
            for it in reversed(messages):
                if it.send.fits and any(answer.outcome != "saved" for answer in it.answers):
                    given_up = later and it.send.kind == "RESUMING" and self.follows(later, it.answers[0].at)
                    self.case("G2.1", it.copies or not later or given_up, it.send.at, later, "was stored without", it)
                later = it if it.copies else later

    def follows(self, message, failed_at):
        """Whether it was sent once a failure was being reported. A send made during that report is held."""
        sent = message.send.at
        seen = min(message.acked, message.delivered)
        return sent + REPORT_SECONDS + self.stalled(sent, failed_at) > failed_at and seen > failed_at

    def handled(self, topic, group):
        """The call that counts for each message: its first success, or in a group that was sought, its last."""
        sought = any((it.topic, it.group, it.promise) == (topic, group, "G1.10") for it in self.rows["owed"])
        calls = {}
        for it in self.groups[topic, group]:
            if it.ok:
                if sought:
                    calls.pop(it.n, None)
                calls.setdefault(it.n, it)
        return calls.values()

    def order(self):
        for topic, group in list(self.groups):
            for calls in grouped(self.handled(topic, group), lambda it: self.messages[it.n].sub_key).values():
                newest, last_of, last_in = None, {}, {}
                for call in calls:
                    it = self.messages[call.n]
                    before = call if is_replay(call) else last_in.get(call.lane, call)
                    self.case("B9", not (newest and it.acked < newest.send.at) and before.offset <= call.offset,
                              it.send.at, "group", group, "got", it, "after", newest)
                    own = last_of.get(it.send.producer, it)
                    self.case("D2", own.send.n <= it.send.n, it.send.at, "group", group, "got", it, "after", own)
                    newest = newest if newest and newest.send.at > it.send.at else it
                    last_of[it.send.producer], last_in[call.lane] = it, call

    def one_call(self):
        def has_failed(call):
            return any(call.worker.startswith(it.process + "/") and overlap(it, call.at - 0.5, call.end)
                       for it in self.rows["silent"])
        for calls in grouped(self.calls, lambda it: (it.group, self.messages[it.n].sub_key)).values():
            last = calls[0]
            for it in calls[1:]:
                timed_out = it.group == "hanging" and it.at > last.at + HUNG_SECONDS
                if (it.worker, it.call) != (last.worker, last.call):
                    self.case("D3", last.end <= it.at or timed_out or has_failed(last) or has_failed(it), it.at, last, it)
                last = it if it.end > last.end or timed_out else last

    def closes(self):
        calls = grouped(self.calls, lambda it: it.worker)
        for closed in self.rows["closed"]:
            for it in calls[closed.worker]:
                self.case("J6", it.end <= closed.at, it.at, it, "outlasted", closed)

    def over_ancestors(self, values):
        """For each lane, the highest of the values that its ancestors have."""
        @cache
        def highest(lane):
            return max((max(values.get(it, 0), highest(it)) for it in self.parents.get(lane, [])), default=0)
        return highest

    def unlisted_owners(self, position):
        """The lanes that were born too late for the watcher to list them, and can be the owners of all that they hold.

        Such a lane is first used in the last second before its topic's delete is asked for, or later. A node has logged its seal.
        Its messages lie within its parents' range, and among them lies no position of a lane that is outside its line.
        """
        calls = grouped(self.live_calls, lambda it: it.lane)
        ranges = {it.lane: (it.low, it.high) for it in self.lanes.values()}
        for lane in calls.keys() - self.lanes.keys():
            held = [position(*self.messages[it.n].sub_key[1:]) for it in calls[lane]]
            ranges[lane] = min(held), max(held) + 1

        @cache
        def ancestors(lane):
            return {it for parent in self.parents.get(lane, []) for it in {parent} | ancestors(parent)}

        def listed(lane):
            return [lane] if lane in self.lanes else [it for parent in self.parents.get(lane, []) for it in listed(parent)]

        def is_owner(lane):
            topic, (low, high) = calls[lane][0].topic, ranges[lane]
            first_used = min(min(it.at, self.messages[it.n].acked) for it in calls[lane])
            strangers = [ranges[it] for it in calls if calls[it][0].topic == topic
                         and it != lane and it not in ancestors(lane) and lane not in ancestors(it)]
            return (any(it.topic == topic and it.at - 1 < first_used for it in self.rows["deleting"])
                    and all(any(ranges[it][0] <= end < ranges[it][1] for it in listed(lane)) for end in (low, high - 1))
                    and not any(begin < high and low < end for begin, end in strangers))
        return set(filter(is_owner, calls.keys() - self.lanes.keys()))

    def lineage(self):
        for it in self.rows["lane"]:
            self.case("A1", it[1:] == self.lanes[it.lane][1:], it.at, self.lanes[it.lane], it)
        for it in self.rows["open"]:
            ranges = sorted((self.lanes[lane].low, self.lanes[lane].high) for lane in it.lanes)
            self.case("B6", [low for low, _ in ranges] + [2**62] == [0] + [high for _, high in ranges], it.at, it)
        position = cache(record.position)
        places = {(it.lane, it.offset): it for it in self.live_calls}
        last_stamp, unlisted = {}, self.unlisted_owners(position)
        for _, it in sorted(places.items()):
            send, lane = self.messages[it.n].send, self.lanes.get(it.lane)
            owns = lane.low <= position(send.key, send.sub_key) < lane.high if lane else it.lane in unlisted
            self.case("B6", owns, send.at, it, lane)
            self.case("G1.11", it.stamp >= last_stamp.get(it.lane, 0), send.at, it)
            last_stamp[it.lane] = it.stamp
        inherited = self.over_ancestors(last_stamp)
        for it in places.values():
            self.case("G1.11", it.stamp >= inherited(it.lane), it.at, it, "is older than", inherited(it.lane))
        for topic, group in [it for it in self.groups if it[1] not in ("relaxed", "poisoned")]:
            calls = self.handled(topic, group)
            ended = {}  # a paused call may end long after another worker has made it again
            for it in self.groups[topic, group]:
                if it.ok:
                    ended[it.n] = min(ended.get(it.n, NEVER), it.end)
            finished = defaultdict(float)
            for it in calls:
                finished[it.lane] = max(finished[it.lane], it.at, ended[it.n])
            parents_finished = self.over_ancestors(finished)
            for it in calls:
                if parents_finished(it.lane):
                    self.case("B11", it.at >= parents_finished(it.lane), it.at, it,
                              "began before its ancestors were finished, at", parents_finished(it.lane))

    def waits(self):
        """Producers with a short deadline fail sooner, and are left out."""
        for it in self.messages.values():
            if it.send.deadline > 5 and it.send.fits:
                begin, end = it.send.at, it.answers[-1].at if it.answers else it.send.at + it.send.deadline
                wait = end - begin - sum(overlap(outage, begin, end) for outage in self.rows["outage"])
                stalled = self.stalled(begin, end) if wait > 5 else 0
                self.case("B14", wait <= 5, begin, f"{wait:.1f} s, with {stalled:.1f} s of stalls:", it)
                if wait > 0.05:
                    fault = self.fault_at(begin)
                    self.longest_wait[fault] = max(self.longest_wait[fault], wait)

    def spared_by(self, fault):
        """Whether a lane, and each ancestor that it may still wait for, was not led by the failed node."""
        logs = {it.log for it in self.rows["log"] if it.leader == fault.failed and fault.at - 1 < it.at < fault.end}
        before = {it.log: it.leader for it in self.rows["log"] if it.at <= fault.at - 1}
        logs |= {log for log, leader in before.items() if leader == fault.failed}

        @cache
        def spared(number):
            lane = self.lanes.get(number)
            return lane and lane.log not in logs and (lane.at < fault.at - 1 or all(map(spared, lane.parents)))
        return spared

    def quiet(self):
        delivered = {it.n: it for it in self.handled("pay", "ledger")}
        others = (it for it in self.messages.values() if it.send.topic == "pay" and it.send.key.startswith("_m"))
        seconds = grouped(others, lambda it: int(it.send.at))
        for load in self.rows["load"]:
            for second in range(math.ceil(load.at), int(load.end)):
                faults = [it for it in self.rows["fault"] if overlap(it, second, second + 1.2)]
                messages = [it for it in seconds[second] if it.send.kind in ("PLAIN", "RELAYED")]
                if len(faults) > 1 or faults and not faults[0].failed:
                    continue
                if faults:  # One relay carries far more here than among 300 nodes, so its sends are left out.
                    spared = self.spared_by(faults[0])
                    messages = [it for it in messages
                                if it.send.kind == "PLAIN" and it.copies and spared(next(iter(it.copies))[0])]
                if len(messages) >= 100:
                    acked = p99([it.acked - it.send.at for it in messages])
                    got = p99([delivered[it.send.n].at - it.send.at if it.send.n in delivered else NEVER
                               for it in messages])
                    self.quiet_second("B17" if faults else "B16", second, acked, got)

    def quiet_second(self, promise, second, acked, got):
        """A miss is unclear if the machine was stalled for long enough to explain it."""
        worst = max(acked, got)
        stalled = self.stalled(second, second + 1 + min(worst, 1))
        if worst >= 0.05 and stalled >= (worst - 0.05) / 2 and stalled > 0:
            self.unclear[promise] += 1
        else:
            self.case(promise, worst < 0.05, second + 0.9, f"second {second}: p99 of {acked * 1000:.0f} ms to "
                      f"acknowledgement, {got * 1000:.0f} ms to delivery; {stalled * 1000:.0f} ms of stalls")

    def sales(self):
        by_key = grouped(self.messages.values(), lambda it: it.send.key[1:])
        surges = {it.key: it for it in self.rows["surge"]}
        hot = HOT_SHARE * min((it.rate for it in self.rows["limit"]), default=0)

        def lanes_of(key, begin, end):
            """How many of the messages that were sent for it in that time each lane took."""
            return Counter(lane for it in by_key[key] if begin <= it.send.at < end for lane, _ in it.copies if lane in self.lanes)

        def levels(lanes):
            depths = [self.lanes[it].depth for it in lanes] or [0]
            return max(depths) - min(depths)

        def was_split_from(lane, lanes):
            """Whether splits alone lead from one of those lanes to this one."""
            parents = self.parents.get(lane, [])
            return len(parents) == 1 and (parents[0] in lanes or was_split_from(parents[0], lanes))

        for sale in self.rows["sale"]:
            if any(overlap(it, sale.at, sale.end) for it in self.rows["fault"]):
                continue
            lanes, surge = lanes_of(sale.key, 0, sale.end), surges.get(sale.key)
            self.case("B1", any(self.lanes[it].high - self.lanes[it].low < 2**24 for it in lanes), sale.at, sale)
            busiest = max(lanes_of(sale.key, sale.end - 2, sale.end).values(), default=NEVER) / 2
            if sale.storm and (levels(lanes) >= 2 or busiest >= hot):
                self.case("B4", levels(lanes) >= 2, sale.at, sale, "left a lane with", busiest, "a second")
            if surge and not any(overlap(it, surge.at, surge.end) for it in self.rows["fault"]):
                total, own = levels(lanes_of(sale.key, 0, surge.end)), lanes_of(sale.key, surge.at, surge.end)
                was_split = levels(own) >= 1 and any(was_split_from(it, own) for it in own)
                self.case("B4", total >= 2 and was_split, surge.at, surge, f"went to {dict(own)}, with {total} levels in all")
        for it in self.rows["maps"]:
            if it.redirects and not self.rows["fault"]:
                self.case("B2", it.fetches == 0, it.at, it)

    def placement(self):
        zones = {zone for it in self.rows["log"] for zone in it.zones}
        for it in self.rows["log"]:
            self.case("D1", len(set(it.machines)) == len(it.voters), it.at, it)
        for it in {it.log: it for it in self.rows["log"]}.values():
            self.case("D1", len(set(it.zones)) >= min(3, len(zones)), it.at, "at the end:", it)

    def survivors(self):
        deleted = {it.topic for it in self.rows["owed"] if it.until < NEVER}
        stopped = {it.worker: it for it in self.rows["stopped"]}
        for it in self.rows["worker"]:
            if it.topic not in deleted:
                stop = stopped.get(it.worker)
                self.case("G1.9", not stop, (stop or it).at, stop)
        for load in self.rows["load"]:
            last = (it for it in self.messages.values() if it.send.at > load.end - 2 and it.send.fits)
            for messages in grouped(last, lambda it: it.send.producer).values():
                if messages[0].send.topic not in deleted:
                    self.case("G5.3", any(it.acked < NEVER for it in messages), load.end,
                              messages[-1], *(it.text for it in messages[-1].answers[-1:]))
        for it in self.rows["fact"]:
            self.case(it.promise, it.ok, it.at, it.text)

    def deletions(self):
        stopped = {it.worker for it in self.rows["stopped"]}
        for deleted in self.rows["deleted"]:
            for it in self.messages.values():
                if it.send.topic == deleted.topic and it.send.at > deleted.at:
                    self.case("B15", it.acked == NEVER, it.send.at, it, "after the delete at", deleted.at)
            for it in self.rows["worker"]:
                if it.topic == deleted.topic:
                    self.case("J9", it.worker in stopped, deleted.at, it)

    def report(self):
        outcomes = Counter(it.outcome for it in self.rows["answer"])
        lines = [f"{len(self.messages)} messages, {len(self.rows['call'])} deliveries, {len(self.lanes)} lanes; "
                 + ", ".join(f"{count} {outcome}" for outcome, count in outcomes.items())]
        lines += [f"  at {it.at:5.1f} s, longest wait {self.longest_wait[it]:4.1f} s: {it.text}"
                  for it in self.rows["fault"]]
        for (promise, fault), cases in self.examples.items():
            during = f"during '{fault.text}' at {fault.at:.1f} s" if fault else "outside any fault"
            lines.append(f"BROKEN {promise} ({PROMISES[promise]}), {len(cases)} times {during}")
            lines.append("    " + " ".join(map(str, cases[0])))
        return "\n".join(lines)


def table(judged, broken, unclear):
    lines = [f"{'':6} {'promise':44} {'judged':>9} {'broken':>7}"]
    for promise, title in PROMISES.items():
        note = "BROKEN" if broken[promise] else "held" if judged[promise] else "NOT JUDGED"
        if unclear[promise]:
            note += f"; {unclear[promise]} more seconds missed it while the machine stalled"
        lines.append(f"{promise:6} {title:44} {judged[promise]:9} {broken[promise]:7}  {note}")
    return "\n".join(lines)


if __name__ == "__main__":
    verdict = Judge(record.read(sys.argv[1])).judge()
    print(verdict.report(), table(verdict.judged, verdict.broken, verdict.unclear), sep="\n")
    sys.exit(bool(verdict.broken))
