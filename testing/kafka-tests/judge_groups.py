"""Judges what groups of Kafka consumers read, by the guide alone: judge_groups.py SENT FILE...

All the members of one group append to one FILE, so its lines are in the order of their events:

    PARTITION OFFSET KEY SUB-KEY VALUE ID    a member has been given this record
    committing MEMBER PARTITION:OFFSET...    and then, unless it is killed, one of the next two
    committed MEMBER
    refused MEMBER

A ledger has FILE.db instead. It prints each fault, and fails if there is one.
"""

import sqlite3
import sys
from collections.abc import Iterator
from pathlib import Path

from judge_readers import judge_ledger, parse, whole_lines

Message = tuple[str, ...]
Reading = tuple[int, int, Message]


def first_readings(lines: list[str]) -> tuple[list[Reading], list[str]]:
    """Only a repeat may go back, and it must be the same message."""
    seen: dict[tuple[int, int], Message] = {}
    faults = []
    for line in lines:
        partition, offset, message = parse(line)
        if seen.setdefault((partition, offset), message) != message:
            faults.append(f"{line} was {seen[partition, offset]} before")
    return [(*place, message) for place, message in seen.items()], faults


def judge_commits(lines: list[str]) -> Iterator[str]:
    """These members never seek. So a commit below one that was answered before it began is an old generation's."""
    answered: dict[int, int] = {}
    begun: dict[str, list[tuple[int, int, int]]] = {}
    for kind, member, *places in map(str.split, lines):
        if kind == "committing":
            pairs = (map(int, it.split(":")) for it in places)
            begun[member] = [(partition, offset, answered.get(partition, 0)) for partition, offset in pairs]
        elif kind == "committed":
            for partition, offset, floor in begun[member]:
                if offset < floor:
                    yield f"member {member} took partition {partition} back from {floor} to {offset}"
                answered[partition] = max(offset, answered.get(partition, 0))


def main() -> int:
    sent = [tuple(line.split()) for line in whole_lines(sys.argv[1])]
    places, total = [], 0
    for path in map(Path, sys.argv[2:]):
        lines = whole_lines(path)
        records = [it for it in lines if it[0].isdigit()]
        readings, faults = first_readings(records)
        if (database := Path(f"{path}.db")).exists():
            records = [line for (line,) in sqlite3.connect(database).execute("select line from posting order by rowid")]
            readings = [parse(it) for it in records]
        faults += [*judge_ledger(sent, readings), *judge_commits([it for it in lines if not it[0].isdigit()])]
        places.append(set(readings))
        if places[-1] != places[0]:
            faults.append("its offsets differ from the first group's")
        refused = sum(it.startswith("refused") for it in lines)
        print(*faults[:10], sep="\n", end="\n" if faults else "")
        print(f"{path.stem}: {len(readings)} read, {len(records) - len(readings)} repeats, {refused} commits refused")
        total += len(faults)
    print(f"{len(sent)} sent, {total} faults")
    return int(total > 0)


sys.exit(main())
