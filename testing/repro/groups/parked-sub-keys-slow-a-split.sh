#!/usr/bin/env bash
# usage: parked-sub-keys-slow-a-split.sh CHECKOUT [control]
JIT='' exec bash "$(dirname "$0")/run.bash" ParkedSplit "$@"
