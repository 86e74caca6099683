#!/usr/bin/env bash
# usage: release-in-an-empty-held-lane.sh CHECKOUT [control]
exec bash "$(dirname "$0")/run.bash" HeldRelease "$@"
