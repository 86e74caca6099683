"""Judges what Kafka consumers read, by the guide alone: judge_readers.py SENT LEDGER.db RUN...

SENT has a line "KEY SUB-KEY VALUE ID" for each acknowledged send, in the order of sending. The ledger, and each
run of one consumer that commits, have "PARTITION OFFSET" before those. A run also has a line
"committed PARTITION OFFSET" for each answered commit. It prints each fault, and fails if there is one.
"""

import sqlite3
import sys
from collections import defaultdict
from pathlib import Path


def parse(line):
    partition, offset, *message = line.split()
    return int(partition), int(offset), tuple(message)


def by_sub_key(messages):
    orders = defaultdict(list)
    for message in messages:
        orders[message[:2]].append(message)
    return orders


def judge_ledger(sent, booked):
    """It must have each message once, in order, at offsets with no gaps."""
    wanted, got = by_sub_key(sent), by_sub_key(message for _, _, message in booked)
    for order in wanted.keys() | got.keys():
        if wanted[order] != got[order]:
            yield f"{order} was sent as {wanted[order][:9]}, and booked as {got[order][:9]}"
    last, homes, spread = {}, {}, defaultdict(set)
    for partition, offset, message in booked:
        if last.get(partition, offset - 1) != offset - 1:
            yield f"partition {partition} went from {last[partition]} to {offset}"
        if homes.setdefault(message[:2], partition) != partition:
            yield f"{message[:2]} is in two partitions"
        last[partition] = offset
        spread[message[0]].add(partition)
    if max(map(len, spread.values()), default=0) < max(2, len(last)):
        yield "no key is in every partition"


def judge_runs(booked, runs):
    """Each must go on from the last answered commit or later, skip nothing, and agree with the ledger."""
    stored = {(partition, offset): message for partition, offset, message in booked}
    seen, committed = set(), {}
    for number, lines in enumerate(runs):
        last = {}
        for line in lines:
            if line.startswith("committed "):
                _, partition, offset = line.split()
                committed[int(partition)] = int(offset)
                continue
            partition, offset, message = parse(line)
            if stored.get((partition, offset)) != message:
                yield f"run {number} has {line}, and the ledger has {stored.get((partition, offset))} there"
            if offset < committed.get(partition, 0) or last.get(partition, offset - 1) != offset - 1:
                yield f"run {number} read {line} after {last.get(partition)}, with {committed.get(partition)} committed"
            if (partition, offset - 1) in stored and (partition, offset - 1) not in seen:
                yield f"run {number} skipped to {line}"
            seen.add((partition, offset))
            last[partition] = offset
    if seen != stored.keys():
        yield f"the runs lack {len(stored.keys() - seen)} messages"


def whole_lines(path):
    return Path(path).read_text().split("\n")[:-1]


if __name__ == "__main__":
    sent = [tuple(line.split()) for line in whole_lines(sys.argv[1])]
    booked = [parse(line) for (line,) in sqlite3.connect(sys.argv[2]).execute("select line from posting order by rowid")]
    faults = [*judge_ledger(sent, booked), *judge_runs(booked, map(whole_lines, sys.argv[3:]))]
    print(*faults[:20], f"{len(sent)} sent, {len(booked)} booked, {len(faults)} faults", sep="\n")
    sys.exit(bool(faults))
