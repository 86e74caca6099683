#!/usr/bin/env bash
# usage: message-kills-its-worker.sh CHECKOUT [control]
exec bash "$(dirname "$0")/run.bash" Deadly "$@"
