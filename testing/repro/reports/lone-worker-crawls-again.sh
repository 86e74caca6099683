#!/usr/bin/env bash
# One worker reads 40,000 messages from a topic of 20,000 lanes, on three nodes with no fault. That should take under a minute.
source "$(dirname "$0")/lib.sh"
run <<'EOF'
from kit import *
(it,) = Site().java("ManyLanes")
finish(it["handled"] == 40_000, f"one worker handled {it['handled']} of 40,000 messages in {it['took_s']} s")
EOF
