"""Clients and operators ask for odd things, and fail. Clocks jump."""
from time import gmtime, sleep, strftime, time

from sandbox import CLIENTS, LANES, within
from timetables import timetable


@timetable(nodes=3)
def requests(s):
    """Odd messages, seeks, a topic that is created again, and producers that start in an outage."""
    s.command("topic create odd --lanes 3")
    s.work("odd", "ledger", "concurrent", "async")
    s.owe("odd", "ledger")
    s.produce("odd", "odd", 20)
    for generation in 1, 2, 3:
        topic = f"again#{generation}"
        with s.fault(f"a topic is used and deleted while node {generation} is paused"):
            s.command("topic create again --lanes 3")
            s.pause(generation)
            s.produce(topic, "plain", 50)
            sleep(2)
            s.resume(generation)
            s.work(topic, "ledger", "single")
            s.owe(topic, "ledger", until=s.now())
            s.drain(topic=topic)
            s.delete(topic)
    for node, to in enumerate(["beginning", "end", "10s"], 1):
        group = f"sought-to-{to}"
        s.work("pay", group, "batch", "batch")
        sleep(3)
        with s.fault(f"a group is sought to {to}, just after node {node} is killed"):
            s.kill(node)
            asked = s.now()
            if s.command(f"group seek pay {group} --to {to}"):
                s.owe("pay", group, "G1.10", asked, {"beginning": 0, "end": s.now(), "10s": s.now() - 9}[to])
    with s.fault("a producer with a deadline of 2 s starts while every node is paused"), s.outage():
        s.pause(1, 2, 3)
        s.produce("pay", "impatient", 10)
        sleep(4)
        s.resume(1, 2, 3)


@timetable(nodes=3)
def workers(s):
    """Workers and producers are paused and killed."""
    for name, seconds in ("workers0", 1), ("workers1", 3), ("workers0", 8):
        with s.fault(f"{name} is paused for {seconds} s"):
            s.pause_client(name, seconds)
    with s.fault("the producers are paused for 6 s"), s.outage():
        s.pause_client("producers", 6)
    for name in "workers0", "workers1":
        s.await_seal("SPLIT")
        with s.fault(f"{name} is killed in a split"):
            s.kill_workers([name], 2)
    with s.fault("every worker is away for a whole sale"):
        s.kill_workers(["workers0", "workers1"], 12)
    with s.fault("workers0 is paused while a leader is killed"):
        s.kill(s.leader(1))
        s.pause_client("workers0", 4)


@timetable(nodes=3, fake_clocks=True)
def clocks(s):
    """Wall clocks jump, while a group is away from a topic that keeps its messages for 5 s."""
    s.command("topic create brief --lanes 3 --retention 5s")
    s.command("consume brief --group away --idle 1s")
    s.produce("brief", "plain", 50)
    s.work("pay", "sought", "batch")
    s.work("pay", "aged", "batch")
    day = 90_000
    for hosts, seconds in ([1], day), ([2], -day), ([3], 200), ([CLIENTS], day), ([1, 2, 3], day), ([1, 2, 3], -day):
        with s.fault(f"the clocks of {hosts} jump by {seconds} s, and a leader is killed"):
            for host in hosts:
                s.set_clock(host, seconds)
            sleep(3)
            s.kill(s.leader(1))
            s.restore()
            sleep(2)
            if (hosts, seconds) == ([1, 2, 3], day) and s.command("group seek pay sought --to end"):
                s.owe("pay", "sought", "G1.10", since=s.now())
            asked = s.now()
            if (hosts, seconds) == ([1, 2, 3], -day) and s.command("group seek pay aged --to 5s"):
                s.owe("pay", "aged", "G1.10", asked, s.now() - 5)
            for host in hosts:
                s.set_clock(host, 0)
    s.work("brief", "away", "batch")
    s.owe("brief", "away")


@timetable(nodes=9, zones=3, fake_clocks=True)
def minority(s):
    """Three clocks of nine are slow, and are most of those that one leader hears. A group is sought to a true time."""
    s.work("pay", "sought", "batch")
    logs = s.logs().values()
    peers = {node: ({s.leader(0)} | {voter for it in logs if it.leader == node for voter in it.voters}
                    | {it.leader for it in logs if node in it.voters}) - {node}
             for node in {it.leader for it in logs} - {s.leader(0)}}
    slow = sorted(min(peers.values(), key=len))[:3]
    with s.fault(f"the clocks of {slow} are ten minutes slow"):
        for host in slow:
            s.set_clock(host, -600)
        sleep(45)
        start, since = strftime("%FT%TZ", gmtime(time())), s.now()
        sleep(5)
        asked = s.now()
        if s.command(f"group seek pay sought --to {start}"):
            s.owe("pay", "sought", "G1.10", asked, since)
        health = s.cli("cluster health").stdout
        s.fact("G1.12", [it for it in sorted(s.nodes) if f"node {it}'s clock" in health] == slow, health)
        for host in slow:
            s.set_clock(host, 0)


@timetable(nodes=5)
def deletes(s):
    """Topics are split, merged and deleted in the middle of a flood, while nodes fail."""
    ways = [None, s.kill, s.pause, s.isolate, s.power_off, s.terminate]
    for generation, way in enumerate(ways, 1):
        topic, node = f"doomed#{generation}", s.leader(generation % 6)
        s.command("topic create doomed --lanes 3 --retention 2s")
        s.work(topic, "ledger", "concurrent", "batch")
        s.owe(topic, "ledger", until=0)
        sleep(1)
        s.produce(topic, "flooding", 700)
        s.produce(topic, "plain", 50)
        s.tell("watcher", "reshape", "doomed")
        sleep(4)
        with s.fault("a flooded topic is deleted" + (f", after {way.__name__} node {node}" if way else "")):
            if way:
                way(node)
            s.delete(topic)
            sleep(1)
            s.tell("producers", "stop", topic)
            s.tell("watcher", "cease", "doomed")
    def holders():
        return [host for host in s.nodes if s.holds(host, "flooding-key")]
    s.fact("G8.1", within(75, lambda: not holders(), 2), f"nodes {holders()} still hold its messages")


@timetable(nodes=5)
def letters(s):
    """Poison messages are dead-lettered and released, while lanes are split and merged by hand, and nodes and workers fail."""
    s.work("pay", "poisoned", "concurrent", "batch", "async")
    s.owe("pay", "poisoned")
    sleep(1)
    s.command("group alter pay poisoned --dead-letter-topic dead --attempts 2")
    s.tell("watcher", "release")
    sleep(15)
    s.tell("watcher", "reshape", "pay")
    for log, way in enumerate([s.kill, s.power_off, s.pause, s.isolate, s.terminate]):
        node = s.leader(log + 1)
        with s.fault(f"{way.__name__} node {node}, as lanes are reshaped"):
            way(node)
            sleep(4)
    s.tell("watcher", "cease", "pay")
    with s.fault("workers0 is killed"):
        s.kill_workers(["workers0"], 2)
    sleep(10)


@timetable(nodes=3)
def retries(s):
    """Failed sends are resent in their callbacks or given up, and workers are redeployed, while nodes fail."""
    for kind in "retrying", "resuming":
        s.produce("pay", kind, 60)
    s.tell("workers0", "deploy", "pay", "rough", "concurrent")
    s.tell("workers1", "deploy", "pay", "rough", "async")
    for turn, way in enumerate([s.pause, s.isolate, s.power_off]):
        s.await_seal("SPLIT")
        with s.fault(f"{way.__name__} node {turn + 1} in a sale"):
            way(turn + 1)
            sleep(3)
    for kind in "SPLIT", "MERGE":
        s.await_seal(kind)
        with s.fault(f"no answer reaches the clients, from a {kind.lower()} on"):
            with s.outage(), s.silent("workers0"), s.silent("workers1"):
                s.drop(s.nodes, [CLIENTS])
                sleep(4)
                s.mend()
    for name in "workers0", "workers1":
        s.tell(name, "cease", "deploy")
    s.command("topic create gone --lanes 3")
    s.owe("gone", "ledger", until=0)
    for kind in "retrying", "resending":
        s.produce("gone", kind, 20)
    sleep(2)
    with s.fault("a topic is deleted under producers that retry"):
        s.delete("gone")
        sleep(3)
        s.tell("producers", "stop", "gone")


@timetable(nodes=3)
def waiting(s):
    """Threads wait for room in a small buffer, and give up, while two nodes of three stall again and again."""
    for _ in range(2):
        s.produce("pay", "waiting", 100)
    for turn in range(8):
        sleep(3)
        two = [node for node in s.nodes if node != turn % 3 + 1]
        with s.fault(f"nodes {two} stall"), s.outage():
            s.pause(*two)
            sleep(1.5)
            s.resume(*two)


@timetable(nodes=5)
def named(s):
    """Named producers take part in the sales, and crash, replay and misnumber, while nodes fail at splits and merges."""
    for _ in range(2):
        s.produce("pay", "named", 60)
    for turn, way in enumerate([s.pause, s.isolate, s.power_off] * 2):
        kind = ["SPLIT", "MERGE"][turn % 2]
        s.await_seal(kind)
        with s.fault(f"{way.__name__} node {turn % 5 + 1} at a {kind.lower()}"):
            way(turn % 5 + 1)
            sleep(3)
    told = [it for it in (s.out / "producers.log").read_text().splitlines() if it.startswith("misnumbered")]
    s.fact("J21", any(it.endswith("not-written") for it in told), "no skipped or reused number was a conflict")
    for it in told:
        s.fact("J21", not it.endswith("saved"), it)


@timetable(nodes=5, stale_producers=60)
def calm(s):
    """Sales and storms with no fault, and 60 producers with old maps."""
    sleep(62)
    s.end_sales()
    s.fact("B5", within(60, lambda: len(s.open_lanes()) <= LANES, 1), f"{len(s.open_lanes())} lanes stay open")


@timetable(nodes=5)
def rejects(s):
    """A worker calls every message poison, alone and beside sound ones. A delete is repeated while a log is cut off."""
    s.work("pay", "guarded", "rejecting")
    s.owe("pay", "guarded", "G9.2")
    sleep(1)
    s.command("group alter pay guarded --dead-letter-topic dead --attempts 2")
    sleep(6)
    with s.fault("the only worker of a group, which rejects everything, is restarted"):
        s.kill_workers(["workers0"], 1)
        sleep(4)
    s.work("pay", "guarded", "batch", "concurrent")
    sleep(10)
    with s.fault("a leader is killed, and one of the sound workers is paused"):
        s.kill(s.leader(1))
        s.pause_client("workers1", 4)
    s.command("topic create gone --lanes 10")
    s.owe("gone", "ledger", until=0)
    s.produce("gone", "plain", 50)
    sleep(2)
    controllers = s.logs()[0].voters
    others = [it for it in s.nodes if it not in controllers]
    with s.fault(f"a topic is deleted twice, while nodes {others} are cut from the controller's"):
        s.cut(others, controllers)
        for _ in range(2):
            s.try_to_delete("gone")
        sleep(2)
        s.mend()
        s.fact("O3", within(20, lambda: s.try_to_delete("gone")), "the delete is never answered")
        sleep(1)
        s.tell("producers", "stop", "gone")


@timetable(nodes=3, fake_clocks=True)
def eras(s):
    """Every clock is two months ahead, and is put right. Groups are sought while the logs follow, and after a cold start."""
    for group in "during", "after":
        s.work("pay", group, "batch")

    def seek(group):
        start, since = strftime("%FT%TZ", gmtime(time() - 5)), s.now() - 4
        asked = s.now()
        if s.command(f"group seek pay {group} --to {start}"):
            s.owe("pay", group, "G1.10", asked, since)
    with s.fault("every clock is 60 days ahead for 5 s"):
        for seconds in 60 * 86_400, 0:
            for host in s.nodes:
                s.set_clock(host, seconds)
            sleep(5)
    sleep(108)  # The logs follow two minutes after the clocks.
    with s.fault("a leader is paused as the logs follow the clocks"):
        s.pause(s.leader(1))
        sleep(10)
        seek("during")
    sleep(10)
    with s.fault("every node is killed"), s.outage():
        s.kill(*s.nodes)
        s.restore()
        s.heals()  # a cold start of every node is no failover
    seek("after")
    s.command("topic create idle --lanes 1")
    s.command("consume idle --group away --idle 1s")
    s.command(f"group seek idle away --to {strftime('%FT%TZ', gmtime(time() + 2 * 86_400))}")


@timetable(nodes=5)
def large(s):
    """Messages of 900 KB go through relays to workers with small buffers, and some are poison. Nodes stall, fail and are short of room."""
    s.command("topic create large --lanes 5")
    s.work("large", "ledger", "cramped", "batch")
    s.work("large", "poisoned", "cramped", "cramped")
    for group in "ledger", "poisoned":
        s.owe("large", group)
    for kind, rate in ("huge", 1), ("huge", 1), ("relayed", 50):
        s.produce("large", kind, rate)
    sleep(15)
    s.command("group alter large poisoned --dead-letter-topic dead --attempts 2")
    s.tell("watcher", "release")
    sleep(10)
    with s.fault("every node is paused for 2.5 s"), s.outage():
        s.pause(*s.nodes)
        sleep(2.5)
        s.resume(*s.nodes)
    with s.fault("the clients can send only 50mbit a second"), s.narrow(CLIENTS, "50mbit"):
        sleep(10)
    s.tell("watcher", "reshape", "large")
    for log, way in enumerate([s.pause, s.power_off], 1):
        node = s.leader(log)
        with s.fault(f"{way.__name__} node {node}, as lanes are reshaped", node):
            way(node)
            sleep(4)
    s.tell("watcher", "cease", "large")
    node = s.leader(3)
    with s.fault(f"node {node} loses a tenth of the packets that it sends", node):
        s.drop([node], s.peers(node) + [CLIENTS], "numgen random mod 10 == 0")
        sleep(10)
    node = s.leader(4)
    with s.fault(f"node {node} has only 400 MiB free", node):
        s.fill(node, 400 << 20)
        sleep(8)
        s.free(node)
    s.tell("producers", "stop", "large")
    sleep(8)
    s.work("large", "reread", "cramped", "batch")
    s.owe("large", "reread")


@timetable(nodes=3, bad_disks=True)
def hangs(s):
    """Calls outlast their timeout behind calls that throw, and a producer holds its monitor. Then every sync is slow."""
    s.work("pay", "hanging", *["hasty"] * 6)
    s.owe("pay", "hanging")
    s.produce("pay", "locking", 50)
    sleep(25)
    for log, way in enumerate([s.kill, s.pause, s.power_off], 1):
        node = s.leader(log)
        with s.fault(f"{way.__name__} node {node}, as calls hang"):
            way(node)
            sleep(4)
    with s.fault("workers0 is killed, as calls hang"):
        s.kill_workers(["workers0"], 2)
    with s.fault("every sync takes 20 ms, as a new group reads"):
        with s.failing(1, "slow", "*"), s.failing(2, "slow", "*"), s.failing(3, "slow", "*"):
            s.reread("early")
            sleep(20)
