"""A Sandbox's faults of the network and of the disks."""
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from time import sleep

CLIENTS = 100  # the host of the producers and workers
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True, timeout=60).stdout


def captured(command, **options):
    """Its output goes through a file, since `consume` refuses a pipe."""
    with tempfile.TemporaryFile("w+") as out:
        done = subprocess.run(command, text=True, timeout=200, stdout=out, **options)
        out.seek(0)
        done.stdout = out.read()
    return done


def within(seconds, condition, pause=0.05):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        sleep(pause)
    return result


class Network:
    """The command line and the watcher are on the bridge itself, and are never cut off."""

    def peers(self, host):
        return [it for it in self.nodes if it != host]

    def drop(self, sources, targets, match=""):
        self.say("dropping", list(sources), "to", list(targets), match)
        sources, targets = (", ".join(f"10.0.0.{it}" for it in hosts) for hosts in (sources, targets))
        sh(f"nft 'add rule bridge faults drops ip saddr {{ {sources} }} ip daddr {{ {targets} }} {match} drop'")

    def cut(self, some, others):
        self.drop(some, others)
        self.drop(others, some)

    def isolate(self, host):
        self.cut([host], self.peers(host) + [CLIENTS])

    def mend(self):
        sh("nft flush chain bridge faults drops")
        self.say("mended the network")

    @contextmanager
    def narrow(self, host, rate):
        """What the host sends queues for its link."""
        sh(f"tc -n h{host} qdisc add dev eth0 root tbf rate {rate} burst 16k latency 400ms")
        yield
        sh(f"tc -n h{host} qdisc del dev eth0 root")

    def swap_addresses(self):
        """Each of three stopped nodes moves to the next one's address, with its ID, machine and disk."""
        before = {host: (self.ids[host], self.machines[host]) for host in self.nodes}
        for host in self.nodes:
            self.copy_disk(host)
        for host in self.nodes:
            self.ids[host], self.machines[host] = before[host % 3 + 1]
            self.put_copy_back(host, of=host % 3 + 1)

    def reset_connections(self, host):
        sh(f"nsenter --net=/run/netns/h{host} ss -K -t state established")

    def ports_dialling(self, host):
        lines = sh(f"nsenter --net=/run/netns/h{host} ss -Htn state established sport = :7400").splitlines()
        return sorted({line.rsplit(":", 1)[1].strip() for line in lines})


class Disks:
    @staticmethod
    def data(host):
        return Path(f"/run/disk{host}/data")

    def break_disk(self, host):
        folder = os.open(f"/run/disk{host}", os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(folder)

    def remount(self, host):
        sh(f"umount /run/disk{host} && mount -o loop /run/image{host} /run/disk{host}")

    def hang_disk(self, host, seconds):
        try:
            sh(f"fsfreeze -f /run/disk{host}")
            sleep(seconds)
        finally:
            sh(f"fsfreeze -u /run/disk{host}")

    @contextmanager
    def failing(self, host, call, pattern):
        """Each read or sync of such a file fails, or with "slow" each sync is slow. The timetable must have bad_disks."""
        order = Path(f"/run/disk-fault{host}")
        order.write_text(f"{call} {self.data(host)}/{pattern}\n")
        self.say("failing each", call, "of", pattern, "on", host)
        try:
            yield
        finally:
            order.unlink()

    def holds(self, host, text):
        return subprocess.run(["grep", "-rqsF", text, self.data(host)], stdout=subprocess.DEVNULL).returncode == 0

    def wipe(self, host):
        shutil.rmtree(self.data(host))

    def copy_disk(self, host):
        sh(f"rm -rf /run/copy{host} && cp -a {self.data(host)} /run/copy{host}")

    def put_copy_back(self, host, of=None):
        sh(f"rm -rf {self.data(host)} && cp -a /run/copy{of or host} {self.data(host)} && sync -f /run/disk{host}")

    def put_copy_over(self, host):
        """Without emptying the folder first."""
        sh(f"cp -a /run/copy{host}/. {self.data(host)}")

    def room(self, host):
        return shutil.disk_usage(self.data(host)).free

    def fill(self, host, leave):
        sh(f"fallocate -l {self.room(host) - leave} /run/disk{host}/filler || true")

    def free(self, host):
        os.remove(f"/run/disk{host}/filler")

    def damage(self, host, pattern, how, folders="log-*"):
        """Overwrites part of, cuts or deletes one such file in each of the node's logs."""
        for folder in sorted(self.data(host).glob(folders)):
            within(1, lambda: self.damage_one(folder, pattern, how))
        sh(f"sync -f /run/disk{host}")

    def misdirect(self, host):
        """The first sector of each index of one log lands in an index of the next log."""
        logs = [sorted(it.glob("*.index")) for it in sorted(self.data(host).glob("log-*"))]
        for sources, targets in reversed(list(zip(logs, logs[1:]))):
            for source, target in zip(sources, targets):
                self.say("misdirecting", source, "to", target)
                sh(f"dd if={source} of={target} bs=512 count=1 conv=notrunc,fsync status=none")

    def damage_one(self, folder, pattern, how):
        """False if a running node removed the file first."""
        try:
            if files := [it for it in sorted(folder.glob(pattern)) if it.stat().st_size]:
                path = self.random.choice(files)
                at = self.random.randrange(len(path.read_bytes().rstrip(b"\0")) or 1)
                self.say(how, path, "at", at)
                with path.open("r+b") as file:
                    if how == "overwrite":
                        os.pwrite(file.fileno(), self.random.randbytes(min(512, path.stat().st_size - at)), at)
                    elif how == "cut":
                        file.truncate(at)
                    else:
                        path.unlink()
            return True
        except FileNotFoundError:
            return False
