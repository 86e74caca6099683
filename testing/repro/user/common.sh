# shellcheck shell=bash disable=SC2034 # The scripts use its variables.
# Sourced by each script: enters a new network namespace and a temporary folder.
[[ -x ${1:-}/braid ]] || { echo "usage: $0 CHECKOUT" >&2; exit 2; }
checkout=$(readlink -f "$1") braid=$(readlink -f "$1")/braid
if [[ ! ${IN_NAMESPACE:-} ]]; then
  "$braid" --version >/dev/null || exit 2 # Builds while there is a network.
  [[ ! ${NEEDS_EXAMPLES:-} ]] || "$braid" example PostgresLedger 2>&1 | grep -q usage || exit 2
  unshare -n true || exit 2
  IN_NAMESPACE=1 exec unshare -n bash "$0" "$checkout"
fi
ip link set lo up && folder=$(mktemp -d) && cd "$folder" || exit 2
trap 'kill $(jobs -p) 2>/dev/null; "$braid" cluster down >/dev/null 2>&1; wait; cd /; rm -rf "$folder"' EXIT
keys=.braid/cluster/credentials
must() { "$braid" "$@" >/dev/null || exit 2; }
