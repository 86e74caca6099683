"""Disks fail, and are mixed up."""
import json
from subprocess import PIPE
from time import gmtime, sleep, strftime, time

from sandbox import addresses, sh, within
from timetables import timetable


@timetable(nodes=3)
def disks(s):
    """Disks are wiped, rolled back, unmounted, damaged, broken, hung and filled."""
    with s.fault("node 1 is wiped", 1):
        s.kill(1)
        s.wipe(1)
    with s.fault("node 2 is rolled back, and the only other node with the newest messages is paused"):
        s.pause(2)
        s.copy_disk(2)
        s.resume(2)
        sleep(1)
        s.pause(3)
        sleep(3)
        with s.outage():
            s.pause(1)
            s.kill(2)
            s.put_copy_back(2)
            s.start(2)
            s.resume(3)
            sleep(5)
            s.resume(1)
    with s.fault("nodes 1 and 3 start without their volumes, and are vouched for"):
        s.pause(2)
        sleep(2)
        with s.outage():
            s.kill(1, 3)
            for node in 1, 3:
                s.copy_disk(node)
                s.wipe(node)
            s.start(1, 3)
            s.resume(2)
            sleep(2)
            s.cli(f"node vouch {addresses([3])} --reason mistaken")
            sleep(3)
            s.kill(1, 3)
            for node in 1, 3:
                s.put_copy_back(node)
            s.start(1, 3)
    for turn, (files, how) in enumerate([("*.log", "overwrite"), ("*.log", "cut"), ("*.log", "delete"),
                                         ("*.index", "overwrite"), ("checkpoint", "overwrite"), ("term*", "cut")]):
        node = turn % 3 + 1
        with s.fault(f"node {node} is damaged: {how} {files}", node):
            s.kill(node)
            s.damage(node, files, how)
    node = s.leader(1)
    with s.fault(f"the disk of node {node} fails", node):
        s.break_disk(node)
        sleep(4)
        s.kill(node, may_have_ended=True)
        s.remount(node)
    node = s.leader(2)
    with s.fault(f"the disk of node {node} hangs", node):
        s.hang_disk(node, 8)
    node = s.leader(3)
    with s.fault(f"the disk of node {node} is full, and it restarts", node):
        s.fill(node, 0)
        sleep(7)
        s.kill(node)
        s.start(node)
        sleep(3)
        s.free(node)
    with s.fault("two disks are down to their reserve"), s.outage():
        for node in 1, 2:
            s.fill(node, 200 << 20)
        sleep(6)
        for node in 1, 2:
            s.free(node)


@timetable(nodes=3, settings={"segment-bytes": "256KiB", "cache-bytes": "64KiB"})
def compaction(s):
    """Segments are rewritten and merged all the time, while bytes go bad under running nodes, and nodes fall behind."""
    s.command("topic create brief --lanes 6 --retention 1s")
    s.work("brief", "ledger", "batch")
    s.owe("brief", "ledger")
    s.produce("brief", "bulky", 150)
    sleep(8)
    for turn, (files, how) in enumerate([("*.log", "overwrite"), ("*.index", "overwrite"), ("*.log", "cut")]):
        node = turn + 1
        with s.fault(f"{how} {files} under node {node}, which runs" + (", as a new group reads" if turn == 1 else "")):
            s.damage(node, files, how)
            if turn == 1:
                s.reread("early")
            sleep(12)  # A pass of the scrubber, after which no two copies are damaged at once.
            s.kill(node)
    with s.fault("node 1 has damaged segments, while its peers are paused"), s.outage():
        s.pause(2, 3)
        s.damage(1, "*.index", "overwrite")
        sleep(12)
        s.resume(2, 3)
    for node, way in (2, s.power_off), (3, s.pause):
        with s.fault(f"{way.__name__} node {node} until it needs a refill, and cut its power in that"):
            way(node)
            sleep(10)
            s.restore()
            sleep(0.7)
            s.power_off(node)
    with s.fault("node 1 is wiped, and loses its power as it refills"):
        s.kill(1)
        s.wipe(1)
        s.start(1)
        sleep(1.5)
        s.power_off(1)


@timetable(nodes=3, bad_disks=True, settings={"segment-bytes": "1MiB", "cache-bytes": "64KiB"})
def media(s):
    """Reads and syncs fail, the directory's copy is damaged, and other processes start on a node's folder."""
    for turn, files in enumerate(["log-*/*.log", "log-*/checkpoint*", "log-*/*.index", "node/*"]):
        node = turn % 3 + 1
        with s.fault(f"node {node} cannot sync {files}"):
            with s.failing(node, "sync", files):
                within(30, lambda: s.nodes[node].poll() is not None)
            s.fact("G1.1", s.nodes[node].poll() == 70, f"node {node} has the status {s.nodes[node].poll()}")
            s.kill(node, may_have_ended=True)
            s.break_disk(node)  # What the failed sync did not save is gone.
            s.remount(node)
    for turn, files in enumerate(["log-*/*.log", "log-*/*.index"]):
        node = turn + 1
        with s.fault(f"node {node} cannot read {files}, as a new group reads"), s.failing(node, "read", files):
            s.reread(f"early{turn}")
            sleep(8)
    for node, files in (3, "log-*/*.log"), (1, "log-*/checkpoint"), (2, "node/*"):
        with s.fault(f"node {node} cannot read {files} as it restarts", node):
            s.kill(node)
            with s.failing(node, "read", files):
                s.start(node)
                sleep(4)
            s.kill(node, may_have_ended=True)
    with s.fault("node 3 has a damaged copy of the directory", 3):
        s.kill(3)
        s.damage(3, "directory", "overwrite", folders="node")
    with s.fault("other processes start on the folder of node 1"):
        status = s.intrude(1, as_node=1)
        s.fact("O11", status == 2, f"a second process on a folder has the status {status}")
        s.kill(1)
        status = s.intrude(1, as_node=2)
        s.fact("O11", status == 2, f"node 2 on the folder of node 1 has the status {status}")


@timetable(nodes=3, settings={"copy-bytes-per-second": "1MiB"})
def turns(s):
    """Every disk is replaced in turn, each as soon as health ends with 0."""
    s.produce("pay", "bulky", 100)
    sleep(20)
    with s.fault("each disk is replaced in turn"):
        for node in 1, 2, 3:
            s.terminate(node)
            s.wipe(node)
            s.start(node)
            s.heals()


@timetable(nodes=3, settings={"copy-bytes-per-second": "256KiB"})
def mounts(s):
    """Two nodes start without their volumes, which are mounted under them before they restart."""
    s.produce("pay", "bulky", 100)
    sleep(20)
    s.kill(1)
    with s.fault("node 1 is behind, and the volumes of nodes 2 and 3 are mounted late"):
        sleep(3)
        with s.outage():
            s.kill(2, 3)
            for node in 2, 3:
                s.copy_disk(node)
                s.wipe(node)
            s.start(1, 2, 3)
            sleep(5)
            for node in 2, 3:
                sh(f"mount --bind /run/copy{node} {s.data(node)}")
            sleep(15)
            s.kill(2, 3, may_have_ended=True)
            for node in 2, 3:
                sh(f"umount {s.data(node)}")
                s.put_copy_back(node)
            s.start(2, 3)
            s.heals()  # a cold start of every node is no failover


@timetable(nodes=3, stale_producers=6, settings={"segment-bytes": "256KiB"})
def mixups(s):
    """Sectors land in the wrong log, and nodes come back at each other's addresses."""
    sleep(20)
    with s.fault("node 1 has sectors of one log's indexes in another's"):
        s.kill(1)
        s.misdirect(1)
        s.start(1)
        s.reread("early")
        sleep(12)
    for _ in range(3):
        with s.fault("every node comes back at another's address"), s.outage():
            s.kill(1, 2, 3)
            s.swap_addresses()
            s.restore()
            s.heals()  # a cold start of every node is no failover


@timetable(nodes=3, bad_disks=True,
           settings={"segment-bytes": "1MiB", "cache-bytes": "64KiB", "disk-reserve-bytes": "8MiB"})
def tight(s):
    """Read errors strike several replicas, and pass. Nearly full disks fall behind, hang and are damaged."""
    reserve = 8 << 20
    s.produce("pay", "bulky", 150)
    with s.fault("nodes 1 and 2 cannot read their logs for 3 s, as a new group reads"):
        with s.outage(), s.failing(1, "read", "log-*/*.log"), s.failing(2, "read", "log-*/*.log"):
            s.reread("early")
            sleep(3)
    with s.fault("no node can read its logs for 3 s, as all restart"), s.outage():
        s.kill(1, 2, 3)
        with s.failing(1, "read", "log-*/*"), s.failing(2, "read", "log-*/*"), s.failing(3, "read", "log-*/*"):
            s.start(1, 2, 3)
            sleep(3)
        s.heals()  # a cold start of every node is no failover

    def frees(node, share):
        """Those in flight may take a little of the reserve, and repairs half of it."""
        s.fact("G1.7", within(3, lambda: s.room(node) >= share * reserve), f"node {node} has {s.room(node)} bytes free")
        s.free(node)
    with s.fault("node 1 falls behind, and comes back nearly full", 1):
        s.kill(1)
        sleep(10)
        s.fill(1, reserve + (1 << 20))
        s.start(1)
        sleep(8)
        frees(1, 0.75)
    with s.fault("the disk of node 2 is nearly full, and hangs again and again", 2):
        s.fill(2, reserve + (1 << 20))
        for _ in range(4):
            s.hang_disk(2, 2)
            sleep(0.5)
        frees(2, 0.75)
    with s.fault("node 3 lacks segments, and is down to its reserve", 3):
        s.kill(3)
        s.damage(3, "*.log", "delete")
        s.fill(3, reserve)
        s.start(3)
        sleep(10)
        frees(3, 0.5)


@timetable(nodes=3, fake_clocks=True)
def restores(s):
    """A cluster is restored from a backup, and nodes with newer folders start. Then a seek to when every clock was slow."""
    s.work("pay", "sought", "batch")
    sleep(12)
    # No client runs between the backup and the restore, so every message is still owed.
    with s.fault("a backup is made, nodes 4 and 5 are added, and the backup is restored"), s.without_clients():
        s.terminate(1, 2, 3)
        for node in 1, 2, 3:
            s.copy_disk(node)
        s.restore()
        s.heals()
        for node in 4, 5:
            s.add_node(node)
        s.command("topic create abandoned --lanes 6")
        s.command("node drain 3 --wait 60s")
        s.terminate(*s.nodes)
        del s.nodes[4], s.nodes[5]
        for node in 1, 2, 3:
            s.put_copy_back(node)
        s.restore()
        s.heals()
    for stranger, way in (4, None), (5, s.kill):
        sleep(8)
        with s.fault(f"node {stranger} starts on its newer folder" + (", as the controller's leader is killed" if way else "")):
            if way:
                way(s.leader(0))
            s.start(stranger)
            process = s.nodes.pop(stranger)
            s.fact("O11", within(20, lambda: process.poll() is not None), f"node {stranger} runs on, on a folder that is newer than the backup")
            process.kill()
            process.wait()
            s.fact("O2", not s.is_healthy(), f"it is called healthy, though node {stranger} has left a newer folder")
            s.command(f"node dismiss 10.0.0.{stranger}:7400")
    with s.fault("node 4 joins with an empty folder"):
        s.wipe(4)
        s.start(4)
        sleep(5)
    with s.fault("every clock is a day behind for 15 s, and a group is sought to a time in that"):
        for seconds in -86_400, 0:
            for host in s.nodes:
                s.set_clock(host, seconds)
            sleep(15 if seconds else 5)
        start, since, asked = strftime("%FT%TZ", gmtime(time() - 12)), s.now() - 11, s.now()
        if s.command(f"group seek pay sought --to {start}"):
            s.owe("pay", "sought", "G1.10", asked, since)


@timetable(nodes=6, settings={"replace-after-millis": 600_000})
def backups(s):
    """A backup with pledges in it is restored, at first wrongly. Controllers restart beside an outage. A drained node is emptied."""
    controllers = s.logs()[0].voters
    absent, drained, _ = [it for it in s.nodes if it not in controllers]
    others = s.peers(absent)
    sleep(8)
    with s.fault(f"a backup is made while node {absent} is down, and is restored after its return"):
        s.kill(absent)
        sleep(6)
        with s.without_clients():  # so every message is still owed
            s.terminate(*others)
            for node in others:
                s.copy_disk(node)
            s.restore()
            s.heals()
            s.terminate(*s.nodes)
            s.put_copy_over(others[0])
            status = s.intrude(others[0], as_node=others[0])
            s.fact("O11", status == 2, f"a node on a mix of two copies has the status {status}")
            s.wipe(absent)
            for node in others:
                s.put_copy_back(node)
            s.restore()
            s.heals()
    sleep(8)
    with s.fault(f"node {drained} is drained, and comes back with an empty folder"):
        s.command(f"node drain {drained} --wait 60s")
        s.terminate(drained)
        s.wipe(drained)
        s.start(drained)
        sleep(8)
        s.fact("O13", not any(drained in it.voters for it in s.logs().values()), f"drained node {drained} is in {s.logs()}")
    s.command(f"node drain {drained} --cancel")
    sleep(8)
    with s.fault(f"two of the controller's nodes restart while node {absent} is down"):
        restarted = s.logs()[0].voters[:2]
        s.kill(absent)
        sleep(5)
        with s.outage():
            s.kill(*restarted)
            s.start(*restarted)
        sleep(8)


@timetable(nodes=4, settings={"replace-after-millis": 600_000})
def declared(s):
    """A restore is declared. One node, a producer and a worker of the old cluster run on through it."""
    def client(*words, **pipes):
        return s.spawn(None, "side", *words, "--seeds", s.seeds, **pipes)

    def save(lines):
        producer = client("produce", "side", "--key=k", stdin=PIPE, stdout=PIPE)
        producer.communicate("".join(f"{it}\n" for it in lines), timeout=60)
        s.fact("O16", producer.returncode == 0, f"{lines[0]} and the lines after it were not saved")

    early, abandoned, late = ([f"{name}{it}" for it in range(200)] for name in ("early", "abandoned", "late"))
    s.command("topic create side --lanes 2")
    save(early)
    sleep(8)
    # The usual clients stop, so every message of theirs is still owed.
    with s.fault("a backup is restored and declared on nodes 1 to 3, while node 4 runs on"), s.without_clients():
        s.terminate(*s.nodes)
        for node in 1, 2, 3:
            s.copy_disk(node)
        s.restore()
        s.heals()
        s.command("topic create abandoned --lanes 6")
        worker = client("consume", "side", "--group=side", stdout=open("/run/old-worker", "w"))
        producer = client("produce", "side", "--key=old", stdin=PIPE, stdout=PIPE)
        print("first", file=producer.stdin, flush=True)
        save(abandoned)
        s.fact("O16", within(30, lambda: {"first", *abandoned} <= set(open("/run/old-worker").read().split())), "the old clients never ran")
        s.kill(1, 2, 3)
        flag = ""
        for node in 1, 2, 3:
            s.put_copy_back(node)
            flag = "--id " + json.loads(sh(f"{s.braid} cluster restore --json {flag} {s.data(node)}"))["id"]
        s.restore()
        sleep(8)
        s.kill(4)
        s.wipe(4)
        s.restore()
        s.heals()
        print("stale", file=producer.stdin, flush=True)
        save(late)
        sleep(5)
        s.fact("O16", not set(late) & set(open("/run/old-worker").read().split()), "the restored cluster served the old worker")
        client("consume", "side", "--group=side", "--idle=5s", stdout=open("/run/new-worker", "w")).wait(timeout=60)
        got = open("/run/new-worker").read().split()
        s.fact("O16", got == early + late, f"the group got {len(got)} lines, and not the backup's 200 and the 200 since")
        s.command("topic create abandoned --lanes 2")
        for process in worker, producer:
            process.kill()
    sleep(8)
