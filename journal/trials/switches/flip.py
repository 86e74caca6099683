"""Flips switches at random in each second of a run, and fits what each costs or saves.

flip.py REPORT FIRST_SECOND LAST_SECOND SWITCH,... COMMAND...
The build needs switches.patch. Those in $ON stay on, and $TRIAL_FILE names a scratch file.
"""

import ctypes
import itertools
import json
import math
import os
import random
import statistics
import struct
import subprocess
import sys
import time
from pathlib import Path

PHASES = int(
    os.environ.get("PHASES", "1")
)  # In a second. Only with 1 are latencies fitted.
COLUMNS = ("nodes", "producers", "workers", "packets", "switches", "loops")
LIBC = ctypes.CDLL(None)
SCHEDULES = {
    10: ("braid-io", os.SCHED_BATCH, 0),
    11: ("braid-write", os.SCHED_OTHER, 300_000),
    12: ("braid-loop", os.SCHED_OTHER, 300_000),
}


def role(pid: str) -> str | None:
    words = Path(f"/proc/{pid}/cmdline").read_text()
    marks = {
        "FaultyNode": "nodes",
        "\0generator\0": "producers",
        "load.Agent": "workers",
    }
    return next((name for mark, name in marks.items() if mark in words), None)


def children(pid: int) -> list[str]:
    listed = subprocess.run(
        ["pgrep", "-P", str(pid)], capture_output=True, text=True, check=True
    )
    return listed.stdout.split()


def counters(roles: dict[str, str | None], names: dict[int, str]) -> list[float]:
    """Microseconds of CPU for each role, TCP segments, context switches, and the loops' CPU."""
    totals = dict.fromkeys(COLUMNS, 0.0)
    for pid, name in roles.items():
        if name:
            totals[name] += time.clock_gettime((~int(pid) << 3) | 2) * 1e6
    tcp = [
        it
        for it in Path("/proc/net/snmp").read_text().splitlines()
        if it.startswith("Tcp:")
    ]
    totals["packets"] = int(tcp[1].split()[11])
    totals["switches"] = int(
        Path("/proc/stat").read_text().split("ctxt ")[1].split()[0]
    )
    for thread in (it for it in names if names[it].startswith("braid-loop")):
        totals["loops"] += (
            int(Path(f"/proc/{thread}/schedstat").read_text().split()[0]) / 1e3
        )
    return list(totals.values())


def threads(roles: dict[str, str | None]) -> dict[int, str]:
    tasks = (
        it
        for pid in roles
        if roles[pid] == "nodes"
        for it in Path(f"/proc/{pid}/task").iterdir()
    )
    return {int(task.name): (task / "comm").read_text() for task in tasks}


def schedule(names: dict[int, str], switch: int, bit: int) -> None:
    """Some switches set the policy and the slice of nodes' threads, by x86's sched_setattr."""
    prefix, policy, nanos = SCHEDULES.get(switch, ("none", 0, 0))
    attributes = struct.pack("IIQiIQQQ", 48, policy * bit, 0, 0, 0, nanos * bit, 0, 0)
    for thread, name in names.items():
        if name.startswith(prefix):
            LIBC.syscall(314, thread, attributes, 0)


def design(count: int, seconds: int) -> list[list[int]]:
    """Shuffled blocks of sixteen rows of a Hadamard matrix, so that no two switches go together."""
    columns = (1, 2, 4, 8, 7, 11, 13, 14, 15, 3, 5, 6)[:count]
    rows = [row for _ in range(seconds // 16) for row in random.sample(range(16), 16)]
    return [[(row & column).bit_count() % 2 for column in columns] for row in rows]


def fit(
    name: str, values: list[float], plan: list[list[int]], switches: list[int]
) -> None:
    """Prints the mean, each switch's effect, and the standard error of an effect."""
    count = len(values)
    left = [
        v - statistics.mean(values[i // 16 * 16 :][:16]) for i, v in enumerate(values)
    ]
    effects = []
    for column in zip(*plan):
        effect = sum(v * (bit - 0.5) for v, bit in zip(left, column)) * 4 / count
        left = [v - effect * (bit - 0.5) for v, bit in zip(left, column)]
        effects.append(effect)
    error = 2 * math.sqrt(
        sum(v * v for v in left) / (count - len(effects) - count // 16) / count
    )
    digits = 2 if name in COLUMNS[3:] else 1
    cells = (
        f"{switch}:{effect:+.{digits}f}" for switch, effect in zip(switches, effects)
    )
    print(f"{name} {statistics.mean(values):.{digits}f} se {error:.{digits}f}", *cells)


def main() -> None:
    report, first, last = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    switches = [int(it) for it in sys.argv[4].split(",")]
    plan = design(len(switches), (last - first) * PHASES)
    bits = bytearray(str(it) in os.environ.get("ON", "").split(",") for it in range(64))
    file, origin = (
        Path(os.environ["TRIAL_FILE"]),
        Path(os.environ["TRIAL_FILE"] + ".origin"),
    )
    file.write_bytes(bits)
    origin.unlink(missing_ok=True)
    samples = []
    names: dict[int, str] = {}
    with (
        report.with_suffix(".log").open("w") as log,
        subprocess.Popen(sys.argv[5:], stdout=log, stderr=log) as run,
        file.open("r+b") as shared,
    ):
        while not origin.exists() and run.poll() is None:
            time.sleep(0.2)
        time.sleep(1)
        began = int(origin.read_text()) / 1e9
        roles = {pid: role(pid) for pid in children(run.pid)}
        for phase, row in enumerate([*plan, plan[0]]):
            time.sleep(max(0, began + first + phase / PHASES - time.monotonic()))
            names = names or threads(roles)
            for switch, bit in [
                *zip(switches, row),
                *((it, 1) for it in SCHEDULES if bits[it]),
            ]:
                schedule(names, switch, bit)
                os.pwrite(shared.fileno(), bytes([bit]), switch)
            samples.append([*counters(roles, names), time.monotonic()])
    seconds = json.loads(report.read_text())["seconds"][first:last]
    rate = statistics.mean(second["sent"] for second in seconds)
    rows = [
        [(b - a) / rate / (after[-1] - before[-1]) for a, b in zip(before, after)]
        for before, after in itertools.pairwise(samples)
    ]
    fit("cpu", [sum(row[:3]) for row in rows], plan, switches)
    for index, name in enumerate(COLUMNS):
        fit(name, [row[index] for row in rows], plan, switches)
    for name in ("quiet", "hot") if PHASES == 1 else ():
        fit(
            name,
            [min(80, second[name + "_p99_ms"]) for second in seconds],
            plan,
            switches,
        )


main()
