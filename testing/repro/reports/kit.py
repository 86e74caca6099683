"""The rig, inside lib.sh's namespaces, with principals, a stock Kafka, and a checker of order."""

import collections
import glob
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging import script, tools
from rigging.script import BRAID, CHECKOUT, Done, Process, T

now, sleep = time.monotonic, time.sleep


def finish(right: object, figures: str) -> NoReturn:
    print(("right: " if right else "WRONG: ") + figures)
    os._exit(0 if right else 11)


def require(holds: object, why: str) -> None:
    if not holds:
        subprocess.run("tail -n 4 *.log | cut -c1-300", shell=True, check=False)
        print(why)
        os._exit(2)


def wait(seconds: float, condition: Callable[[], T], pause: float = 0.2) -> T:
    return script.wait(condition, seconds, pause)


def spawn(log: str, *command: object, **more: Any) -> Process:
    return script.start(log, *command, env=None, start_new_session=False, **more)


def command(*words: object, text: str = "", limit: float = 100) -> Done:
    began = now()
    done = script.run(BRAID, *words, text=text, check=False, seconds=limit, env=None)
    with open("commands.log", "a") as log:
        print(f"{now() - began:.1f} s, status {done.returncode}:", *words, file=log)
    return done


def last_line(log: str) -> str:
    return script.last(script.log(log))[:300]


def replace(path: str, text: str) -> None:
    with open(path + ".new", "w") as file:
        file.write(text)
    os.rename(path + ".new", path)


class Site:
    """A cluster on 127.0.NET.x. Given rules, it has credentials, and a token for each principal in them."""

    def __init__(self, nodes: int = 3, net: int = 1, flags: Sequence[object] = (), rules: Sequence[str] | None = None) -> None:
        self.net, self.flags, self.secure = net, list(flags), rules is not None
        self.nodes: dict[int, Process] = {}
        self.hosts = {i: f"127.0.{net}.{i}" for i in range(1, nodes + 1)}
        self.seeds, self.grpc, self.kafka = (",".join(f"{h}:{p}" for h in self.hosts.values()) for p in (7400, 9400, 10400))
        if rules is not None:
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

    def set_rules(self, rules: Sequence[str]) -> None:
        admin = ["allow admin administer *", "allow admin produce *", "allow admin consume * group *"]
        replace(self.access, "\n".join([*self.tokens, *admin, *rules]) + "\n")

    def keys(self, who: str) -> str:
        return os.path.abspath(f"keys{self.net}/{who}")

    def start(self, i: int, *more: object) -> None:
        if self.secure:
            more = (*more, "--credentials", glob.glob(self.keys(f"*node-{i}"))[0], "--access", self.access)
        words = tools.server(i, self.hosts[i] + ":7400", self.seeds, f"data-{self.net}-{i}")
        self.nodes[i] = spawn(f"node-{self.net}-{i}", BRAID, *words, *self.flags, *more)

    def stop(self, i: int, how: int = signal.SIGTERM) -> None:
        script.stop(self.nodes[i], how)

    def at(self, who: str = "admin") -> list[str]:
        return ["--seeds", self.seeds] + (["--credentials", self.keys(who)] if self.secure else [])

    def attempt(self, *words: object, who: str = "admin", **more: Any) -> Done:
        return command(*words, *self.at(who), **more)

    def do(self, *words: object, **more: Any) -> str:
        done = self.attempt(*words, **more)
        require(done.returncode == 0, f"{words}: {done.stderr[-500:]} {done.stdout[-500:]}")
        return done.stdout

    def json(self, *words: object, **more: Any) -> list[Any]:
        return [json.loads(line) for line in self.do(*words, "--json", **more).splitlines()]

    def java(self, name: str) -> list[dict[str, Any]]:
        """Runs a program of this folder, and returns the JSON lines that it prints."""
        program = str(Path(__file__).with_name(name + ".java"))
        done = command("java", program, self.seeds, limit=220)
        print(done.stdout, end="")
        require(done.returncode == 0, f"{name}: {done.stderr[-500:]}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def healthy(self, *more: object) -> bool:
        return wait(90, lambda: self.attempt("cluster", "health", "--timeout", "3s", *more).returncode == 0, 0.5)

    def produce(self, topic: str, numbers: Iterable[int], pad: int = 0, **more: Any) -> None:
        self.do("produce", topic, "--json", text=lines(numbers, pad), **more)

    def read(self, topic: str, *more: object) -> list[int]:
        return numbers_in(self.json("read", topic, *more))

    def consume(self, topic: str, group: str, *more: object) -> list[int]:
        return numbers_in(self.json("consume", topic, "--group", group, *(more or ("--idle", "3s"))))


# Message N belongs to order N mod 60, and its value begins with N.
ORDERS = 60


def parts(n: int, pad: int = 0) -> tuple[str, str, str]:
    return f"merchant-{n % 6}", f"order-{n % ORDERS}", f"{n} " + "x" * pad


def lines(numbers: Iterable[int], pad: int = 0) -> str:
    return tools.json_lines(parts(n, pad) for n in numbers)


def message(n: int, pad: int = 0) -> Any:
    import braid
    key, sub_key, value = parts(n, pad)
    return braid.Message(key, sub_key, value.encode())


def numbers_in(messages: Iterable[Any]) -> list[int]:
    return [int(it["value"].split()[0]) for it in messages]


Faults = collections.namedtuple("Faults", "missing unexpected repeated reordered")


def compare(got: Sequence[int], wanted: Sequence[int]) -> Faults:
    """Order is that of first copies."""
    firsts, reordered = dict.fromkeys(got), 0
    highest: dict[int, int] = {}
    for n in firsts:
        reordered += n < highest.get(n % ORDERS, -1)
        highest[n % ORDERS] = max(n, highest.get(n % ORDERS, -1))
    return Faults(len(set(wanted) - set(got)), len(set(got) - set(wanted)), len(got) - len(firsts), reordered)


class Kafka:
    """One stock broker, from the jars of the checkout's benchmark."""
    address = "127.0.0.1:9092"

    def __init__(self) -> None:
        replace("kafka.properties", f"""node.id=1
process.roles=broker,controller
listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:9093
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:9093
offsets.topic.replication.factor=1
log.dirs={os.getcwd()}/kafka-data
""")
        self.start()

    def start(self) -> None:
        import socket

        from confluent_kafka.admin import AdminClient
        jars = max(glob.glob(f"{CHECKOUT}/.braid/build/kafka-*"), key=os.path.getmtime)
        self.process = spawn("kafka", BRAID, "java", "-Xmx512m", "-Dbraid.log=warn", "-cp", jars + "/*", "dev.braid.bench.kafka.KafkaNode",
                             "kafka.properties", "MkU3OEVBNTcwNTJENDM2Qk", stdin=subprocess.PIPE)
        assert self.process.stdin
        self.process.stdin.write(b"no faults\n")
        self.process.stdin.flush()
        require(wait(60, lambda: socket.socket().connect_ex(("127.0.0.1", 9092)) == 0), "Kafka did not start")
        self.admin = AdminClient({"bootstrap.servers": self.address, "log_level": 0})

    def create(self, topic: str, partitions: int, settings: dict[str, str] | None = None) -> None:
        from confluent_kafka.admin import NewTopic
        self.admin.create_topics([NewTopic(topic, partitions, 1, config=settings or {})], operation_timeout=30)[topic].result()
        sleep(1)

    def read(self, topic: str) -> list[int]:
        out = subprocess.run(["kcat", "-C", "-b", self.address, "-t", topic, "-e", "-q"], capture_output=True, text=True, timeout=60, check=False)
        return [int(line.split()[0]) for line in out.stdout.splitlines()]
