"""What the cases share: real nodes, the command line, and a checker of order."""
import collections
import glob
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

CHECKOUT = os.environ["CHECKOUT"]
BRAID = CHECKOUT + "/braid"
now, sleep = time.monotonic, time.sleep


def finish(right, figures):
    print(("right: " if right else "WRONG: ") + figures)
    os._exit(0 if right else 11)


def require(holds, why):
    if not holds:
        subprocess.run("tail -n 4 *.log | cut -c1-300", shell=True, check=False)
        print(why)
        os._exit(2)


def wait(seconds, condition, pause=0.2):
    end = now() + seconds
    while not (value := condition()) and now() < end:
        sleep(pause)
    return value


def spawn(log, *command, **more):
    return subprocess.Popen(list(map(str, command)), stdout=open(log + ".log", "a"), stderr=subprocess.STDOUT, **more)


def command(*words, text="", limit=100):
    began = now()
    with tempfile.TemporaryFile("w+") as out:  # `consume` refuses a pipe.
        done = subprocess.run([BRAID, *map(str, words)], input=text, stdout=out, stderr=subprocess.PIPE, text=True, timeout=limit, check=False)
        out.seek(0)
        done.stdout = out.read()
    with open("commands.log", "a") as log:
        print(f"{now() - began:.1f} s, status {done.returncode}:", *words, file=log)
    return done


def last_line(log):
    return (open(log + ".log").read().strip().splitlines() or [""])[-1][:300]


def replace(path, text):
    with open(path + ".new", "w") as file:
        file.write(text)
    os.rename(path + ".new", path)


class Site:
    """A cluster on 127.0.NET.x. Given rules, it has credentials, and a token for each principal in them."""

    def __init__(self, nodes=3, net=1, flags=(), rules=None):
        self.net, self.flags, self.secure, self.nodes = net, list(flags), rules is not None, {}
        self.hosts = {i: f"127.0.{net}.{i}" for i in range(1, nodes + 1)}
        self.seeds, self.grpc, self.kafka = (",".join(f"{h}:{p}" for h in self.hosts.values()) for p in (7400, 9400, 10400))
        if self.secure:
            names = {line.split()[1] for line in rules}
            made = command("credentials", "--dir", f"keys{net}", *[f"--node={i}={h}" for i, h in self.hosts.items()],
                           *[f"--token={name}" for name in names])
            require(made.returncode == 0, made.stderr)
            self.access = next(f for f in glob.glob(f"keys{net}/*") if os.path.isfile(f) and "sha256:" in Path(f).read_text())
            self.tokens = [line for line in Path(self.access).read_text().splitlines() if line.startswith("token")]
            self.set_rules(rules)
        for i in self.hosts:
            self.start(i, "--format", nodes)
        require(self.healthy(), "the cluster did not form")

    def set_rules(self, rules):
        admin = ["allow admin administer *", "allow admin produce *", "allow admin consume * group *"]
        replace(self.access, "\n".join([*self.tokens, *admin, *rules]) + "\n")

    def keys(self, who):
        return os.path.abspath(f"keys{self.net}/{who}")

    def start(self, i, *more):
        if self.secure:
            more = (*more, "--credentials", glob.glob(self.keys(f"*node-{i}"))[0], "--access", self.access)
        self.nodes[i] = spawn(f"node-{self.net}-{i}", BRAID, "server", "--id", i, "--listen", self.hosts[i] + ":7400", "--seeds",
                              self.seeds, "--machine", f"m{i}", "--data", f"data-{self.net}-{i}", *self.flags, *more)

    def stop(self, i, how=signal.SIGTERM):
        self.nodes[i].send_signal(how)
        self.nodes[i].wait()

    def at(self, who="admin"):
        return ["--seeds", self.seeds] + (["--credentials", self.keys(who)] if self.secure else [])

    def attempt(self, *words, who="admin", **more):
        return command(*words, *self.at(who), **more)

    def do(self, *words, **more):
        done = self.attempt(*words, **more)
        require(done.returncode == 0, f"{words}: {done.stderr[-500:]} {done.stdout[-500:]}")
        return done.stdout

    def json(self, *words, **more):
        return [json.loads(line) for line in self.do(*words, "--json", **more).splitlines()]

    def java(self, name: str) -> list[dict[str, Any]]:
        """Runs a program of this folder, and returns the JSON lines that it prints."""
        program = str(Path(__file__).with_name(name + ".java"))
        done = command("java", program, self.seeds, limit=220)
        print(done.stdout, end="")
        require(done.returncode == 0, f"{name}: {done.stderr[-500:]}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def healthy(self, *more):
        return wait(90, lambda: self.attempt("cluster", "health", "--timeout", "3s", *more).returncode == 0, 0.5)

    def produce(self, topic, numbers, pad=0, **more):
        self.do("produce", topic, "--json", text=lines(numbers, pad), **more)

    def read(self, topic, *more):
        return numbers_in(self.json("read", topic, *more))

    def consume(self, topic, group, *more):
        return numbers_in(self.json("consume", topic, "--group", group, *(more or ("--idle", "3s"))))

    def open_lanes(self, topic):
        tree = self.json("lane", "tree", topic)[0]
        return sorted({it["lane"] for it in tree["lanes"]} - {lane for seal in tree["seals"] for lane in seal["parents"]})


# Message N belongs to order N mod 60, and its value begins with N.
ORDERS = 60


def parts(n, pad=0):
    return f"merchant-{n % 6}", f"order-{n % ORDERS}", f"{n} " + "x" * pad


def lines(numbers, pad=0):
    return "".join(json.dumps(dict(zip(("key", "sub_key", "value"), parts(n, pad)))) + "\n" for n in numbers)


def message(n, pad=0):
    import braid
    key, sub_key, value = parts(n, pad)
    return braid.Message(key, sub_key, value.encode())


def numbers_in(messages):
    return [int(it["value"].split()[0]) for it in messages]


Faults = collections.namedtuple("Faults", "missing unexpected repeated reordered")


def compare(got, wanted):
    """Order is that of first copies."""
    firsts, highest, reordered = dict.fromkeys(got), {}, 0
    for n in firsts:
        reordered += n < highest.get(n % ORDERS, -1)
        highest[n % ORDERS] = max(n, highest.get(n % ORDERS, -1))
    return Faults(len(set(wanted) - set(got)), len(set(got) - set(wanted)), len(got) - len(firsts), reordered)


class Kafka:
    """One stock broker, from the jars of the checkout's benchmark."""
    address = "127.0.0.1:9092"

    def __init__(self):
        replace("kafka.properties", f"""node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:9093
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:9093
offsets.topic.replication.factor=1
log.dirs={os.getcwd()}/kafka-data
""")
        self.start()

    def start(self):
        import socket

        from confluent_kafka.admin import AdminClient
        jars = max(glob.glob(CHECKOUT + "/.braid/build/kafka-*"), key=os.path.getmtime)
        self.process = spawn("kafka", BRAID, "java", "-Xmx512m", "-Dbraid.log=warn", "-cp", jars + "/*", "dev.braid.bench.kafka.KafkaNode",
                             "kafka.properties", "MkU3OEVBNTcwNTJENDM2Qk", stdin=subprocess.PIPE)
        self.process.stdin.write(b"no faults\n")
        self.process.stdin.flush()
        require(wait(60, lambda: socket.socket().connect_ex(("127.0.0.1", 9092)) == 0), "Kafka did not start")
        self.admin = AdminClient({"bootstrap.servers": self.address, "log_level": 0})

    def create(self, topic, partitions, settings=None):
        from confluent_kafka.admin import NewTopic
        self.admin.create_topics([NewTopic(topic, partitions, 1, config=settings or {})], operation_timeout=30)[topic].result()
        sleep(1)

    def read(self, topic):
        out = subprocess.run(["kcat", "-C", "-b", self.address, "-t", topic, "-e", "-q"], capture_output=True, text=True, timeout=60, check=False)
        return [int(line.split()[0]) for line in out.stdout.splitlines()]
