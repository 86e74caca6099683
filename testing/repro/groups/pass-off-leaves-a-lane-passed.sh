#!/usr/bin/env bash
# usage: pass-off-leaves-a-lane-passed.sh CHECKOUT [control]
exec bash "$(dirname "$0")/run.bash" PassOff "$@"
