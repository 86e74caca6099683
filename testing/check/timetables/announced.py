"""Sales are announced, and released, while nodes fail."""
from time import sleep
from typing import Any

import record
from hardware import within
from sandbox import LANES

from timetables import timetable

POSITIONS_OF_A_KEY = 1 << 24


@timetable(nodes=4)
def announced(s: Any) -> None:
    """Keys are split and released by hand, in sales and out of them, as leaders of seals and of the controller fail."""
    holds = []
    for turn, way in enumerate([s.kill, s.pause, s.power_off, s.isolate] * 2):
        key, ways = f"hot{int(s.now() - s.loaded) // 11}" if turn % 2 else f"m{turn}", 3 + turn
        with s.fault(f"{key} is split {ways} ways, and {way.__name__} " + ("a seal's leader" if turn < 4 else "the controller's")):
            words = f"key split pay {key} --ways {ways} --until 1h --timeout 30s --seeds {s.seeds}"
            command = s.spawn(None, "announce", *words.split())
            sealer = s.await_seal("SPLIT", 8)
            way(sealer if turn < 4 else s.leader(0))
            s.fact("O3", command.wait(60) == 0, f"braid {words} ends with {command.returncode}")
            held = s.now()
            sleep(3)
        sleep(3)  # Its lanes would merge by now.
        if command.returncode == 0:
            holds.append((key, ways, held, s.now()))
        s.command(f"key release pay {key}")
    rows = record.read("/run/record", "watcher")
    lanes = {it.lane: it for it in rows["lane"]}
    for key, ways, held, released in holds:
        low = record.position(f"_{key}", "_") // POSITIONS_OF_A_KEY * POSITIONS_OF_A_KEY
        views = [it for it in rows["open"] if it.topic == "pay" and it.at < released]
        settled = held + 2  # The watcher's view may be that late.
        for view in [it for it in views if it.at <= settled][-1:] + [it for it in views if it.at > settled]:
            own = [it for it in view.lanes if low <= lanes[it].low and lanes[it].high <= low + POSITIONS_OF_A_KEY]
            s.fact("O3", len(own) >= ways, f"{key} was held {ways} ways from {held:.1f}, and had {len(own)} lanes at {view.at:.1f}")
    s.end_sales()
    s.fact("B5", within(60, lambda: len(s.open_lanes()) <= LANES, 1), f"{len(s.open_lanes())} lanes stay open")
