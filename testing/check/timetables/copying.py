"""A second thing goes wrong while a replica is being copied, or its segments are compressed."""
from pathlib import Path
from time import sleep
from typing import Any

import record
from hardware import within
from judge import Judge

from timetables import timetable
from timetables.export import judge_export


@timetable(nodes=3, settings={"segment-bytes": "1MiB", "cache-bytes": "64KiB", "copy-bytes-per-second": "2MiB"})
def refills(s: Any) -> None:
    """Every disk is wiped twice in turn. Each refill loses power, packets, connections or a source, or meets damage."""
    s.produce("pay", "wordy", 100)
    s.produce("pay", "bulky", 50)
    sleep(25)

    def lose_power(node: int) -> None:
        for _ in range(2):
            s.power_off(node)
            s.restore()
            await_copy(s, node)

    def lose_packets(node: int) -> None:
        s.drop(s.peers(node), [node], "numgen random mod 12 == 0")
        sleep(6)

    def lose_connections(node: int) -> None:
        for _ in range(8):
            s.reset_connections(node)
            sleep(0.4)

    def lose_a_source(node: int) -> None:
        with s.outage():
            s.power_off(s.peers(node)[0])
            s.restore()
            s.heals()

    def freeze_each_source(node: int) -> None:
        with s.outage():
            for source in s.peers(node):
                s.pause(source)
                sleep(1.5)
                s.resume(source)

    def meet_damage(node: int) -> None:
        s.damage(s.peers(node)[0], "*.log*", "overwrite")

    ways = meet_damage, lose_power, lose_packets, lose_connections, lose_a_source, freeze_each_source
    for turn, way in enumerate(ways):
        node = turn % 3 + 1
        with s.fault(f"node {node} is wiped, and as it refills: {way.__name__}"):
            s.kill(node)
            s.wipe(node)
            s.start(node)
            await_copy(s, node)
            way(node)


def await_copy(s: Any, node: int) -> None:
    def is_copying() -> bool:
        return any(s.data(node).glob("log-*/*.fetched*"))

    s.say("node", node, "is copying:", within(15, is_copying, 0.01))


@timetable(nodes=6, zones=3, settings={"replace-after-millis": 2000, "copy-bytes-per-second": "1MiB", "segment-bytes": "512KiB"})
def returns(s: Any) -> None:
    """Nodes return while their replicas move: as they were, older, or as another fails. The controller leaves a zone, which comes back."""
    s.produce("pay", "wordy", 60)
    sleep(20)
    for node, delay in (4, 0), (5, 0.3), (3, 0.6):
        with s.fault(f"node {node} wakes {delay} s into its replicas' moves, and node {node + 1} then loses its power"):
            s.pause(node)
            s.await_line("repair step ADD_LEARNER", 30)
            sleep(delay)
            s.resume(node)
            with s.outage():
                sleep(1)
                s.power_off(node + 1)
                s.restore()
                s.heals()
    with s.fault("node 6 returns on an older copy of its disk, as its replicas move"):
        s.pause(6)
        s.copy_disk(6)
        s.resume(6)
        sleep(4)
        s.kill(6)
        s.put_copy_back(6)
        s.await_line("repair step ADD_LEARNER", 30)
    with s.fault("node 2 wakes as its replacement is promoted, and is wiped once all is well"):
        s.pause(2)
        s.await_line("repair step PROMOTE", 30)
        s.resume(2)
        s.heals()
        s.kill(2)
        s.wipe(2)
    for way in s.power_off, s.pause:
        leader = s.leader(0)
        zone = [it for it in s.nodes if it % 3 == leader % 3]
        with s.fault(f"{way.__name__} the zone of the controller's leader, and restart the next one as it returns"):
            way(*zone)
            within(15, lambda zone=zone: not set(zone) & set(s.logs()[0].voters), 0.2)
            with s.outage():
                s.kill(s.leader(0))
                s.restore()
                s.heals()
            s.command(f"topic create after-{way.__name__} --lanes 1")


@timetable(nodes=3, settings={"segment-bytes": "256KiB", "cache-bytes": "64KiB", "compress-after-millis": 100})
def compressed(s: Any) -> None:
    """Segments are compressed and rewritten all the time, while nodes lose power, are damaged and are wiped. Their folders are exported."""
    s.command("topic create brief --lanes 6 --retention 1s")
    s.work("brief", "ledger", "batch")
    s.owe("brief", "ledger")
    s.produce("brief", "wordy", 60)
    s.produce("pay", "wordy", 60)

    def compressed_files(node: int) -> set[str]:
        return {it.name for it in s.data(node).glob("log-*/*zstd*")}

    if not within(30, lambda: compressed_files(1)):
        raise RuntimeError("nothing is compressed")
    for node in 1, 2:
        with s.fault(f"node {node} loses its power as a compressed file appears", node):
            before = compressed_files(node)
            within(10, lambda node=node, before=before: compressed_files(node) - before, 0.002)
            s.power_off(node)
    for node, files, how in (3, "*zstd*.log", "overwrite"), (1, "*zstd*.index", "overwrite"), (2, "*zstd*.log", "cut"):
        with s.fault(f"{how} {files} under node {node}, which runs" + (", as a new group reads" if node == 3 else "")):
            s.damage(node, files, how)
            if node == 3:
                s.reread("early")
            sleep(8)  # A pass of the scrubber, after which no two copies are damaged at once.
    for node in 1, 2, 3:
        with s.fault(f"node {node} is wiped" + (", and loses its power as it refills" if node == 2 else ""), node):
            s.kill(node)
            s.wipe(node)
            if node == 2:
                s.start(node)
                await_copy(s, node)
                s.power_off(node)
    with s.fault("every node loses its power, and its folder is copied"), s.outage():
        s.power_off(1, 2, 3)
        for node in s.nodes:
            s.copy_disk(node)
        stopped = s.now()
        s.restore()
        s.heals()
    sleep(10)  # The groups then have each message, and so the record has its lane and offset.
    s.end_sales()
    with s.without_clients():
        messages = {number: it for number, it in Judge(record.read("/run/record")).messages.items() if it.send.topic == "pay"}
        status = judge_export(s, [1, 2, 3], messages, stopped)
        s.fact("O17", status == 0, f"an export of every folder ends with {status}")
        for segment in sorted(Path("/run/copy1").glob("log-*/*zstd*.log"))[::5]:
            with segment.open("r+b") as file:
                file.seek(segment.stat().st_size // 2)
                file.write(b"damage")
        judge_export(s, [1], messages, stopped)
        status = judge_export(s, [1, 2, 3], messages, stopped)
        s.fact("O17", status == 0, f"with one damaged folder, an export of all ends with {status}")
