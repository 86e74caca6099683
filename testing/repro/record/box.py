"""A cluster in namespaces of its own. Host N is 10.0.0.N; a node's disk is an ext4 image in memory."""
import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from time import sleep

HERE = Path(__file__).resolve().parent


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True, timeout=90).stdout


def within(seconds, condition, pause=0.2):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        sleep(pause)
    return result


def enter(main, limit=240):
    """Runs main(folder) in new namespaces, and ends with its result, or 2. KEEP=FOLDER keeps the logs."""
    if "BOX" not in os.environ:
        out = os.environ.get("KEEP") or tempfile.mkdtemp()
        os.makedirs(out, exist_ok=True)
        status = subprocess.run(["timeout", "--foreground", "-sKILL", str(limit), "unshare", "--net", "--pid", "--mount-proc",
                                 "--kill-child", sys.executable, "-B", *sys.argv], env=dict(os.environ, BOX=out), check=False).returncode
        if "KEEP" not in os.environ:
            shutil.rmtree(out)
        sys.exit({10: 0, 11: 1}.get(status, 2))
    status = 2
    try:
        status = main(Path(os.environ["BOX"]))
    except BaseException:  # noqa: BLE001 - whatever went wrong, the status must not be 1.
        import traceback
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(10 + status)


class Box:
    def __init__(self, checkout, out, nodes, settings, sources=(), zones=1, clocks=False):
        self.out, self.settings, self.nodes, self.zones, self.origin = out, settings, {}, zones, time.monotonic_ns()
        shown = subprocess.run([f"{checkout}/braid", "java", "-XX:-UsePerfData", "-XshowSettings:properties", "-version"], stderr=subprocess.PIPE, text=True, check=False).stderr
        jdk = os.environ["JAVA_HOME"] = re.search(r"java\.home = (.*)", shown)[1]
        jars = Path(re.search(r"java\.class\.path = (.*)", shown)[1]).parent
        sh("mount -t tmpfs none /run && mount -t tmpfs none /dev/shm && ip link set lo up && ip link add br0 type bridge && ip address add 10.0.0.254/24 dev br0"
           " && ip link set br0 up && nft 'add table bridge f; add chain bridge f d { type filter hook forward priority 0; }'"
           f" && mkdir /run/rel && cp -r {jars} /run/rel/lib && cp {checkout}/braid"
           f" {checkout}/modules/server/src/main/resources/dev/braid/server/node*.options /run/rel")
        self.old = set(range(1, nodes + 1)) if "OLD" in os.environ else set()  # They run the release in the checkout OLD.
        if self.old:
            shown = sh("$OLD/braid java -XX:-UsePerfData -XshowSettings:properties -version 2>&1")
            jars = Path(re.search(r"java\.class\.path = (.*)", shown)[1]).parent
            sh(f"mkdir /run/old && cd $OLD && cp -r {jars} /run/old/lib"
               " && cp braid modules/server/src/main/resources/dev/braid/server/node*.options /run/old")
        for it in sources:
            sh(f"{jdk}/bin/javac -J-XX:-UsePerfData -proc:none -cp '/run/rel/lib/*' -d /run/classes {HERE / it}"
               f" && {jdk}/bin/jar -J-XX:-UsePerfData cf /run/rel/lib/load.jar -C /run/classes .")
        for host in range(1, 7) if clocks else ():
            self.set_clock(host, 0)
        self.seeds = ",".join(f"10.0.0.{it}:7400" for it in range(1, nodes + 1))
        for host in range(1, nodes + 1):
            self.add_host(host)
            self.start(host, format=nodes)

    def now(self):
        return (time.monotonic_ns() - self.origin) / 1e9

    def say(self, *what):
        print(f"{self.now():8.3f} {time.strftime('%T')}", *what, flush=True)

    def add_host(self, h):
        sh(f"ip netns add h{h} && ip link add v{h} type veth peer name eth0 netns h{h} && ip link set v{h} master br0 up"
           f" && ip -n h{h} address add 10.0.0.{h}/24 dev eth0 && ip -n h{h} link set eth0 up && ip -n h{h} link set lo up")
        if h < 100:
            sh(f"truncate -s 3G /run/image{h} && mkfs.ext4 -q -m0 /run/image{h} && mkdir /run/disk{h} && mount -o loop /run/image{h} /run/disk{h}")

    def spawn(self, host, log, *words, options="", **pipes):
        inside = ["nsenter", f"--net=/run/netns/h{host}"] if host else []
        pipes.setdefault("stderr", Path(self.out / f"{log}.log").open("a"))  # noqa: SIM115
        clock = {}
        if Path(f"/run/clock{host}").exists():  # The file holds the host's offset in seconds.
            clock = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_TIMESTAMP_FILE": f"/run/clock{host}",
                         "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        return subprocess.Popen([*inside, "/run/old/braid" if host in self.old else "/run/rel/braid", *map(str, words)], text=True, **pipes,
                                env=dict(os.environ, **clock, JAVA_OPTS="-XX:-UsePerfData -XX:TieredStopAtLevel=1 " + options))

    def cli(self, command, host=None, input=None, seeds=None):
        with tempfile.TemporaryFile("w+") as out:  # `consume` refuses a pipe.
            it = self.spawn(host, "cli", *command.split(), "--seeds", seeds or self.seeds,
                            stdin=subprocess.PIPE, stdout=out, stderr=subprocess.STDOUT)
            it.communicate(input)
            out.seek(0)
            return it.returncode, out.read().strip()

    def must(self, command, **how):
        status, text = self.cli(command, **how)
        assert status == 0, f"{command}: {text}"
        return text

    def start(self, h, **more):
        flags = {**self.settings, **more, "id": h, "listen": f"10.0.0.{h}:7400", "machine": f"m{h}", "zone": f"z{h % self.zones}",
                 "seeds": self.seeds, "data": f"/run/disk{h}/data", "insecure": "true"}
        self.nodes[h] = self.spawn(h, f"node{h}", "server", *(f"--{k}={v}" for k, v in flags.items()), options="-Xms128m -Xmx600m")

    def kill(self, h, how=signal.SIGKILL):
        self.nodes[h].send_signal(how)
        self.nodes[h].send_signal(signal.SIGCONT)
        self.nodes[h].wait(60)
        self.nodes[h] = None

    def power_off(self, *hosts):
        for h in hosts:
            self.nodes[h].send_signal(signal.SIGSTOP)
        for h in hosts:
            sh(f"ip link set v{h} down")
            folder = os.open(f"/run/disk{h}", os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # shuts ext4 down, and flushes nothing
            os.close(folder)
        for h in hosts:
            self.kill(h)
            sh(f"umount /run/disk{h} && mount -o loop /run/image{h} /run/disk{h} && ip link set v{h} up")

    def drop(self, sources, targets, match=""):
        sources, targets = (", ".join(f"10.0.0.{it}" for it in hosts) for hosts in (sources, targets))
        sh(f"nft 'add rule bridge f d ip saddr {{ {sources} }} ip daddr {{ {targets} }} {match} drop'")

    def cut(self, some, others):
        self.drop(some, others)
        self.drop(others, some)

    def mend(self):
        sh("nft flush chain bridge f d")

    def set_clock(self, host, seconds):
        Path("/run/clock").write_text(f"{seconds:+}\n")
        os.rename("/run/clock", f"/run/clock{host}")
