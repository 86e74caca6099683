# shellcheck shell=bash disable=SC2034 # The scripts use its variables.
# Sourced by each script: enters a new network namespace and a temporary folder.
source "$(dirname "${BASH_SOURCE[0]}")/../rigging/enter.bash"
prepare() { [[ ! ${NEEDS_EXAMPLES:-} ]] || "$braid" example PostgresLedger 2>&1 | grep -q usage; }
enter "${1:-}" "$@"
trap 'kill $(jobs -p) 2>/dev/null; "$braid" cluster down >/dev/null 2>&1; wait; cd /; rm -rf "$work"' EXIT
keys=.braid/cluster/credentials
must() { "$braid" "$@" >/dev/null || exit 2; }
