"""What CI runs: every test class of the tree, each either in `mvn verify` or as a job of its own, and the other checks."""

import re
import time
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from shutil import copy
from subprocess import STDOUT, check_output
from tempfile import TemporaryDirectory
from typing import Literal

ROOT = Path(__file__).resolve().parent.parent
SLOW = '@Tag("slow")'
RELEASED = ".ci/released"
ONE_AT_A_TIME = "--config=junit.jupiter.execution.parallel.config.dynamic.factor=0.1"  # of each core
SHARED_JVM = "simulations-"

# A build or a real process must not wait for a core. Simulations and checks give the same result however late they run.
Kind = Literal["build", "real", "sim", "check"]

# These run seeds on every core.
WIDE = {"PlantedBugsTest", "SeedsTest", "PastBugsTest"}


def lines_of(name: str) -> list[str]:
    lines = (ROOT / ".ci" / name).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


@dataclass(frozen=True)
class TestClass:
    module: Path
    path: str  # dev/braid/sim/SeedsTest
    source: str

    @property
    def name(self) -> str:
        return self.path.rsplit("/", 1)[-1]

    @property
    def qualified(self) -> str:
        return self.path.replace("/", ".")

    @property
    def classpath(self) -> Path:
        return self.module / "target/test.classpath"

    def is_built(self) -> bool:
        """Maven writes the file once it has compiled the module's tests. It may still be writing a new one."""
        return self.classpath.exists() and self.classpath.stat().st_mtime < time.time() - 1

    def is_queued(self) -> bool:
        patterns = (line.removeprefix("%regex[").removesuffix("]") for line in lines_of("queued"))
        return any(re.fullmatch(pattern, f"{self.path}.class") for pattern in patterns)

    def is_left_out(self) -> bool:
        return any(line.split()[0] == self.name for line in lines_of("left-out"))

    def share_of_queue(self) -> list[str] | None:
        """JUnit's options for those of its tests that CI runs and `mvn verify` does not, if there are any."""
        if self.is_left_out():
            return ["--exclude-tag=slow"] if self.is_queued() and f"\n{SLOW}" not in self.source else None
        if self.is_queued():
            return []
        return ["--include-tag=slow"] if SLOW in self.source else None

    def was_run_by_maven(self) -> bool:
        return any(self.module.glob(f"target/*-reports/TEST-{self.qualified}[.$]*xml"))

    def jvm(self) -> list[str]:
        """With the flags that Maven would give it, but a slow class may take all the heap that a JVM does."""
        version = re.findall("<version>(.*?)</version>", (ROOT / "pom.xml").read_text())[0]
        flags = " ".join(re.findall("<argLine>(.*)</argLine>", (self.module / "pom.xml").read_text())).split()
        return [
            java(),
            "-ea",
            "--enable-native-access=ALL-UNNAMED",
            # A script's own namespace may give one of its JVMs this one's ID, which names a file in /tmp.
            "-XX:+PerfDisableSharedMem",
            *(flag for flag in flags if not (SLOW in self.source and flag.startswith("-Xmx"))),
            *(f"-D{name}={ROOT}/modules/cli/target/braid-{version}.tar.gz" for name in ("release", "braid.release")),
            *("-cp", f"{self.module}/target/test-classes:{self.module}/target/classes:{self.classpath.read_text()}"),
        ]


@dataclass(frozen=True)
class Job:
    name: str
    kind: Kind
    words: tuple[str, ...]  # A command, or what follows the test's JVM.
    test: TestClass | None = None

    def command(self) -> list[str]:
        return [*(self.test.jvm() if self.test else []), *self.words]

    def wants_eight_cores(self) -> bool:
        """A node has two loops on four cores, and four on eight. The slow classes test the first, and the others the second."""
        return not self.test or f"\n{SLOW}" not in self.test.source

    def may_share_a_jvm(self) -> bool:
        return self.kind == "sim" and self.test is not None and SLOW not in self.test.source and self.name not in WIDE


VERIFY = Job("verify", "build", (".ci/maven", "verify", "-Pqueue"))
LAST_RELEASE = Job("released", "build", (RELEASED,))
OTHERS = [
    Job("lint", "check", (".ci/lint",)),
    Job("alert-rules", "check", ("promtool", "check", "rules", "deploy/monitoring/alerts.yml")),
    Job("alert-tests", "check", ("promtool", "test", "rules", "deploy/monitoring/alerts-test.yml")),
    Job("models", "check", ("testing/models/check",)),
    # Pulsar's module is outside the ordinary build. It is compiled and linted here, and never started.
    Job("pulsar", "check", (".ci/apart", "mvn", "-B", "-ntp", "-q", "-Ppulsar", "-pl", "bench/pulsar", "-am", "test-compile")),
    Job("clients", "real", (".ci/apart", "clients/test")),
]


@cache
def java() -> str:
    """The one that `braid` chooses. Beside no sources, it builds nothing."""
    with TemporaryDirectory() as folder:
        said = check_output([copy(ROOT / "braid", folder), "java", "-XshowSettings:properties", "-version"], stderr=STDOUT, text=True)
    return f"{re.findall('java.home = (.*)', said)[0]}/bin/java"


@cache
def test_classes() -> list[TestClass]:
    found = []
    for pom in sorted([*ROOT.glob("*/pom.xml"), *ROOT.glob("*/*/pom.xml")]):
        sources = pom.parent / "src/test/java"
        for file in sorted([*sources.rglob("*Test.java"), *sources.rglob("*IT.java")]):
            source = file.read_text()
            if re.search(r"@\w*(Test|TestFactory|Property)\b", source):
                found.append(TestClass(pom.parent, str(file.relative_to(sources).with_suffix("")), source))
    return found


def job_of(test: TestClass, options: list[str]) -> Job:
    junit = ("org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors")
    words = (*junit, "--details-theme=ascii", "--fail-if-no-tests", ONE_AT_A_TIME, f"--select-class={test.qualified}", *options)
    return Job(test.name, "sim" if test.module.name == "sim" else "real", words, test)


def shared_jvms(count: int, tests: list[TestClass], taken: Path) -> list[Job]:
    """Each takes the next of these simulations whenever it has ended one. A small heap lets many run at once."""
    program = ("-XX:+UseSerialGC", "-Xms1g", "-Xmn600m", f"{ROOT}/.ci/Simulations.java", str(taken))
    words = (*program, *(test.qualified for test in tests))
    return [Job(f"{SHARED_JVM}{number}", "sim", words, tests[0]) for number in range(min(count, len(tests)))]


def everything() -> list[Job]:
    shares = ((test, test.share_of_queue()) for test in test_classes())
    return [VERIFY, LAST_RELEASE, *OTHERS, *(job_of(test, share) for test, share in shares if share is not None)]


def chosen_by(word: str) -> list[Job]:
    """A class that is named runs whole, even if CI leaves it out or has it in `mvn verify`."""
    if word == "slow":
        return [job_of(test, []) for test in test_classes() if SLOW in test.source]
    named = [job_of(test, []) for test in test_classes() if test.name == word]
    return named or [job for job in everything() if word in (job.name, job.kind)]


def missed_by_maven() -> list[str]:
    """The classes that are no job, and of which `mvn verify` has left no report."""
    due = (test for test in test_classes() if not test.is_queued() and SLOW not in test.source)
    return [test.name for test in due if not test.was_run_by_maven()]
