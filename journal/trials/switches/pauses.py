"""Each node's pauses between two of its uptimes, from -Xlog:gc: pauses.py FROM TO FILE..."""

import re
import sys
from pathlib import Path

PAUSE = re.compile(r"\[([\d.]+)s\].* Pause (\w+).* (\d+)M->(\d+)M\((\d+)M\) ([\d.]+)ms")
for name in sys.argv[3:]:
    found = PAUSE.findall(Path(name).read_text())
    pauses = [
        it for it in found if float(sys.argv[1]) < float(it[0]) < float(sys.argv[2])
    ]
    if pauses:
        millis = sorted(float(it[5]) for it in pauses)
        at, kind, *_ = max(pauses, key=lambda it: float(it[5]))
        print(
            f"{len(millis)} pauses, {sum(millis):.0f} ms, median {millis[len(millis) // 2]:.1f},",
            f"worst {millis[-1]:.0f} {kind} {at}; heap",
            *pauses[-1][2:5],
        )
