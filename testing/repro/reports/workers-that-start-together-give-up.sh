#!/usr/bin/env bash
# One service starts a worker, in a new group, for each of 250 topics, as on its first deploy. All should run.
# The controls start as many in turn, and all at once in groups that exist.
source "$(dirname "$0")/lib.sh"
run <<'EOF'
from kit import *
control, again, it = Site().java("ManyGroups")
require(not control["not_running"] and not again["not_running"], "the control failed")
finish(not it["not_running"], f"in turn, the workers were ready in {control['took_s']} s; together, {it['not_running']} were not running "
       f"after {it['took_s']} s: {it['why']}")
EOF
