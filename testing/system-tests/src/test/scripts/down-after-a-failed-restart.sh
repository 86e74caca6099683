#!/usr/bin/env bash
# 'cluster down --delete' means "the cluster last started from this folder". After a 'cluster up' that
# started nothing, it deletes the cluster that failed to start, and leaves the running one.
#
# Trigger: a kept cluster is stopped, and a scratch one runs on its port. 'cluster up' fails, since the
# port is taken. The operator runs 'cluster down --delete' to be rid of the scratch one.
#
#   down-after-a-failed-restart.sh CHECKOUT [control]
#
# The control leaves out the 'cluster up' that fails. Ends with 1 if the kept cluster is deleted, 0 if
# not, and 2 if it could not tell. It uses the port PORT (24100).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-24100}
work=$(mktemp -d) && cd "$work" || exit 2
trap 'for d in scratch .braid/cluster; do "$braid" cluster down --dir $d; done >/dev/null 2>&1; rm -rf "$work"' EXIT
set -o pipefail
run() { echo "\$ braid $*" && "$braid" "$@" 2>&1 | cut -c -160 | tail -n 3; }
up() { run cluster up --nodes 1 --port "$port" --set http=off "$@"; }

up && run topic create payments --lanes 1 && seq 1000 | run produce payments --key k || exit 2
run cluster down && up --dir scratch && run topic create junk --lanes 1 || exit 2
if [[ $case != control ]]; then
  run cluster up && exit 2
  run topic list # Commands still mean the scratch cluster.
fi
run cluster down --delete
[[ -d scratch/node-1 ]] && echo "the scratch cluster is still there"
[[ -d .braid/cluster/node-1/data ]] || { echo "the kept cluster, with 1,000 messages, is deleted" && exit 1; }
