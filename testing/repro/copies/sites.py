"""The rig, with nodes that compile as they would in production."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from rigging.script import (
    BRAID,
    CONTROL,
    ENV,
    HERE,
    last,
    log,
    main,
    need,
    processes,
    run,
    say,
    start,
    stop,
    wait,
)
from rigging.sites import Site, named
from rigging.tools import messages, values

__all__ = ["BRAID", "CONTROL", "ENV", "HERE", "Site", "last", "log", "main", "messages", "named", "need", "processes", "run", "say", "start", "stop", "values", "wait"]
ENV.setdefault("JAVA_OPTS", "-Xmx600m")
