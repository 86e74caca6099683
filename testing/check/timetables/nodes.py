"""Nodes fail, restart, move and are replaced."""
from concurrent.futures import ThreadPoolExecutor
from time import gmtime, sleep, strftime, time

from sandbox import CLIENTS, addresses, sh, within
from timetables import timetable


@timetable(nodes=5)
def readmit(s, left_running=True):
    """A replaced node is left running. Later one disk is wiped while the replacement is cut off."""
    log = next(it for it in s.logs().values() if {4, 5} < set(it.voters))
    wiped, old, behind, new = min(log.voters), 4, 5, 6
    with s.fault(f"node {old} is replaced by a new machine, and the old one comes back"):
        s.add_host(new)
        s.cut([old], s.peers(old) + [new, CLIENTS])
        sleep(2)
        s.ids[new] = old
        s.start(new)
        sleep(3)
        s.heals()
    if not left_running:
        s.retire(old)
    sleep(8)
    with s.fault(f"node {wiped} is wiped while node {behind} is behind and the new node {old} is cut off"), s.outage():
        s.cut([behind], [wiped, new])
        sleep(4)
        s.power_off(wiped)
        s.mend()
        s.isolate(new)
        s.wipe(wiped)
        s.start(wiped)
        sleep(15)
        s.mend()
        sleep(5)
        if left_running:
            s.retire(old)


@timetable(nodes=5)
def seals(s):
    """A node fails just as it, or another, begins a split or a merge."""
    for way in s.kill, s.power_off, s.pause, s.isolate:
        for kind, is_sealer in ("SPLIT", True), ("MERGE", True), ("MERGE", False):
            sealer = s.await_seal(kind)
            node = sealer if is_sealer else s.random.choice(s.peers(sealer))
            s.pause(node)  # at once, since a seal takes only milliseconds
            when = "is in" if s.is_sealing(sealer) else "has just ended"
            with s.fault(f"{way.__name__} node {node} as node {sealer} {when} a {kind.lower()}", node):
                way(node)
                if way == s.isolate:
                    s.resume(node)
                sleep(3)


@timetable(nodes=6, zones=3)
def members(s):
    """A zone is lost, a node is added, one is drained, one is replaced, and an ID is used twice."""
    with s.fault("a zone loses its power"):
        s.power_off(1, 4)
        sleep(8)
    with s.fault("node 7 is added, and node 4 is drained"):
        s.add_node(7)
        sleep(2)
        if s.command("node drain 4 --wait 60s"):
            s.retire(4)
    with s.fault("a second node has the ID of node 5"):
        s.add_node(8, as_node=5)
        sleep(6)
        s.retire(8)
    with s.fault("node 6 is lost for good", 6):
        s.power_off(6)
        del s.nodes[6]
        sleep(35)


@timetable(nodes=5)
def crashes(s):
    """Leaders and whole clusters are killed, stopped, paused and lose power. Then a hasty rolling restart."""
    for turn, (way, seconds) in enumerate([(s.kill, 6), (s.kill, 1), (s.terminate, 3), (s.power_off, 6),
                                           (s.power_off, 2), (s.pause, 1), (s.pause, 7), (s.pause, 3)]):
        node = s.leader([2, 0, 3, 0, 5, 4, 1, 2][turn])
        with s.fault(f"{way.__name__} node {node} for {seconds} s", node):
            way(node)
            sleep(seconds)
    for way in s.kill, s.power_off, s.power_off:
        s.await_seal("SPLIT")
        with s.fault(f"{way.__name__} every node in a sale"), s.outage():
            way(*s.nodes)
            s.restore()
            s.heals()  # a cold start of every node is no failover
    sleep(8)
    with s.fault("terminate each node as soon as the one before listens"):
        for node in s.nodes:
            s.terminate(node)
            s.start(node)


@timetable(nodes=3)
def restarts(s):
    """Rolling restarts, and a restart while another node is down."""
    for node in 1, 2, 3:
        with s.fault(f"node {node} is restarted as the runbook says", node):
            s.terminate(node)
    for way in s.terminate, s.kill:
        sleep(8)
        with s.fault(f"{way.__name__} each node as soon as the one before listens"):
            for node in 1, 2, 3:
                way(node)
                s.start(node)
    for vouch in False, True:
        with s.fault("node 1 restarts while node 3 is down" + (", and is vouched for" if vouch else "")):
            s.kill(3)
            sleep(2)
            with s.outage():
                s.terminate(1)
                s.start(1)
            if vouch:
                s.command(f"node vouch {addresses([1])} --reason never-restored")
            sleep(8)
    with s.fault("two nodes of three are paused"):
        with s.outage():
            s.pause(2, 3)
            sleep(0.1)
        with s.outage(total=True):
            s.fact("O2", not s.is_healthy(), "it is called healthy with two nodes of three paused")
            sleep(2)
        s.resume(2, 3)


@timetable(nodes=3)
def frozen(s):
    """Leaders are frozen for longer than a group's limit on lag, while that group keeps up."""
    s.command("topic create brief --lanes 3 --retention 8s --splitting off")
    s.work("brief", "limited", "single")
    s.owe("brief", "limited")
    s.produce("brief", "plain", 300)
    sleep(1)
    s.command("group limit brief limited --max-lag 8s")
    for turn, node in enumerate([2, 3] * 3):
        within(15, lambda: s.leader(node) == node)
        with s.fault(f"node {node} is paused for 11 s" + (", and its kernel too" if turn < 3 else ""), node):
            s.pause(node)
            if turn < 3:
                s.isolate(node)
            sleep(11)


@timetable(nodes=4)
def moves(s):
    """Nodes fail at each step of a replica's move. Drains are called off."""
    for turn, (step, way) in enumerate([("ADD_LEARNER", s.power_off), ("PROMOTE", s.pause), ("PROMOTE", s.kill),
                                        ("REMOVE", s.isolate), ("PROMOTE", s.isolate), ("REMOVE", s.power_off)]):
        drained = turn % 4 + 1
        with s.fault(f"node {drained} is drained, and {way.__name__} a leader at the step {step}"):
            command = s.spawn(None, "drain", "node", "drain", str(drained), "--seeds", s.seeds)
            if leader := s.await_line(f"repair step {step}", 15):
                way(leader)
            sleep(4)
            command.wait(60)
            s.restore()
            sleep(2)
            s.command(f"node drain {drained} --cancel")
    with s.fault("node 5 is added, and node 1 is drained while the disk of node 5 hangs"):
        s.add_node(5)
        s.command("node drain 1")
        s.hang_disk(5, 10)
        s.command("node drain 1 --wait 60s")


@timetable(nodes=6, settings={"replace-after-millis": 3000})
def stragglers(s):
    """Nodes come back only after they were given up for lost, while their replicas are being replaced."""
    with s.fault("every node loses its power, and three come back late, one by one"), s.outage():
        s.power_off(*s.nodes)
        s.mend()
        s.start(1, 2, 3)
        for node in 4, 5, 6:
            sleep(5)
            s.start(node)
    for turn, way in enumerate([s.pause, s.isolate, s.power_off, s.kill]):
        node = s.leader(turn)
        with s.fault(f"{way.__name__} node {node} until its replacement is " + ("promoted" if turn % 2 else "added")):
            way(node)
            s.await_line("repair step " + ("PROMOTE" if turn % 2 else "ADD_LEARNER"), 15)
    with s.fault("node 5 is replaced and forgotten, and comes back"):
        s.kill(5)
        within(30, lambda: not any(5 in it.voters for it in s.logs().values()), 0.5)
        sleep(2)


@timetable(nodes=3, stale_producers=6)
def cloned(s, left_running=True):
    """A node is replaced by a copy of its disk, and left running. A partition then parts the two copies."""
    with s.fault("node 3 is cloned, and a partition leaves each copy beside one other node"):
        s.add_host(4)
        s.pause(3)
        s.copy_disk(3)
        s.put_copy_back(4, of=3)
        s.cut([3], [1, 2, 4, CLIENTS])
        s.resume(3)
        s.ids[4] = 3
        s.start(4)
        s.heals()
        s.mend()
        s.cut([1, 3], [2, 4])
        sleep(8)
        if not left_running:
            s.retire(3)


@timetable(nodes=3, stale_producers=6)
def superseded(s):
    """The control for cloned: the older copy is stopped as the partition ends."""
    cloned(s, left_running=False)


@timetable(nodes=4, fake_clocks=True, settings={"replace-after-millis": 3000})
def alters(s):
    """Two alters overlap, a drained node is forgotten and comes back, and the cluster is off for a month."""
    s.command("topic create kept --lanes 3 --retention 1s")
    s.produce("kept", "bulky", 50)
    s.work("pay", "sought", "batch")
    with s.fault("two alters wait out a stall of the controller"), ThreadPoolExecutor() as operators:
        with s.outage():
            stalled = s.logs()[0].voters[:2]
            s.pause(*stalled)
            answers = operators.map(s.command, ["topic alter kept --retention 1h", "topic alter kept --splitting off"])
            sleep(2.5)
            s.resume(*stalled)
        if all(list(answers)):
            s.owe("kept", "late", "G1.15", since=s.now())
            topic = s.ask("topic describe kept")["topic"]
            s.fact("O13", (topic["retention_millis"], topic["splitting"]) == (3_600_000, False), topic)
    s.command("topic create unread --lanes 3")
    s.command("consume unread --group away --idle 1s")
    s.produce("unread", "flooding", 500)
    with s.fault("node 4 is drained, stays away until it is forgotten, and comes back"):
        s.command("node drain 4 --wait 60s")
        s.tell("producers", "stop", "unread")
        s.kill(4)
        sleep(8)
        s.start(4)
        sleep(20)
        s.fact("O13", not any(4 in it.voters for it in s.logs().values()), f"drained node 4 is in {s.logs()}")
    saved, shown = s.saved("unread"), s.ask("group describe unread away")["group"]
    s.fact("O8", shown["lag_messages"] == saved, f"{saved} messages are unread, but it shows {shown}")
    month = 30 * 86_400
    with s.fault("every node is off for a month"), s.outage():
        s.terminate(*s.nodes)
        for host in *s.nodes, CLIENTS:
            s.set_clock(host, month)
        s.restore()
        s.heals()  # a cold start of every node is no failover
    start, since = strftime("%FT%TZ", gmtime(time() + month)), s.now() + 1
    sleep(4)
    asked = s.now()
    if s.command(f"group seek pay sought --to {start}"):
        s.owe("pay", "sought", "G1.10", asked, since)
    s.work("kept", "late", "batch")


@timetable(nodes=5)
def replaced(s):
    """The control for readmit: the replaced node is stopped."""
    readmit(s, left_running=False)


@timetable(nodes=6, settings={"replace-after-millis": 600_000})
def pledges(s):
    """Replicas restart beside an outage that the controller outlives, also on old copies. Then the controller is away too, and a disk hangs."""
    controllers = s.logs()[0].voters
    log = min(s.logs().values(), key=lambda it: len(set(it.voters) & set(controllers)))
    a, b, c = log.voters

    def restart(node, way, copy_of=None):
        """Only the time for which two of the three are down is an outage."""
        with s.outage():
            way(node)
            s.mend()
            if copy_of:
                s.put_copy_back(node, of=copy_of)
            s.start(node)

    def snapshot(node):
        s.pause(node)
        s.copy_disk(node)
        s.resume(node)
    with s.fault(f"nodes {a} and {b} restart in turn while node {c} is down"):
        s.kill(c)
        for node, way in (a, s.terminate), (b, s.kill), (a, s.power_off):
            sleep(7)
            restart(node, way)
        sleep(8)
    with s.fault(f"node {b} starts on an old copy while node {a} is paused"):
        snapshot(b)
        sleep(2)
        s.pause(a)
        sleep(5)
        restart(b, s.kill, copy_of=b)
        sleep(8)
    with s.fault(f"node {a} starts on a snapshot, and then on its own disk, while node {c} is down"):
        s.kill(c)
        sleep(5)
        snapshot(a)
        sh(f"mv /run/copy{a} /run/copy0")
        with s.outage():
            s.kill(a)
            s.copy_disk(a)
            s.put_copy_back(a, of=0)
            s.start(a)
        sleep(6)
        restart(a, s.kill, copy_of=a)
        sleep(8)
    with s.fault(f"node {c} comes back while the controller is away, and node {a} restarts"):
        s.kill(c)
        sleep(5)
        with s.outage():  # Other logs lose their majority with the controller's.
            s.pause(*controllers[:2])
            s.start(c)
            sleep(2)
            s.terminate(a)
            s.start(a)
            sleep(4)
            s.resume(*controllers[:2])
    sleep(8)
    with s.fault(f"node {a} restarts while the disk of node {c} hangs"), ThreadPoolExecutor() as disks:
        hang = disks.submit(s.hang_disk, c, 18)
        sleep(8)
        restart(a, s.kill)
        hang.result()
