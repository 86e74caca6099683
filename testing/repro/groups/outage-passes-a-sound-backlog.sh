#!/usr/bin/env bash
# usage: outage-passes-a-sound-backlog.sh CHECKOUT [control]
exec bash "$(dirname "$0")/run.bash" PassedOutage "$@"
