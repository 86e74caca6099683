"""The Python and TypeScript clients, through gateways that fail."""
from pathlib import Path
from time import sleep

from timetables import timetable


@timetable(nodes=3, settings={"grpc": "on"})
def grpc(s):
    """Python and TypeScript produce and work in the sales, while each gateway is killed, and frozen, at a seal."""
    staged, gateways = Path(s.braid).with_name("clients"), s.seeds.replace(":7400", ":9400")
    programs = [f"{it} {gateways} pay" for it in (f"{staged}/python {staged}/outside.py", f"node {staged}/outside.js")]
    for program, language in zip(programs, ["python", "typescript"]):
        s.work("pay", language, *[f"outside {program} {language}"] * 2)
        s.owe("pay", language)
        for role in "plain", "named":
            s.produce("pay", "outside", 40, program, role)
    for turn, way in enumerate([s.kill] * 3 + [s.pause] * 3 + [s.terminate]):
        kind, node = ["SPLIT", "MERGE"][turn % 2], turn % 3 + 1
        s.await_seal(kind)
        with s.fault(f"{way.__name__} gateway {node} at a {kind.lower()}"):
            way(node)
            sleep(4)
