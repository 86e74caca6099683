# shellcheck shell=bash
# Sourced by every script here. It builds what the script "needs" (python, typescript, kafka), and
# gives it `run`, which runs a Python case from standard input in network, mount and process
# namespaces of its own (so it needs root). Every process of the case ends with its namespace.
# A script ends with 0 if Braid is right, 1 if the bug shows, and 2 if it could not be set up.
set -uo pipefail
here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
[[ $# == 1 && -x $1/braid ]] || { echo "usage: $0 CHECKOUT"; exit 2; }
checkout=$(readlink -f "$1")
work=$(mktemp -d) || exit 2
cleanup() {
  [[ -z ${KEEP:-} ]] || { mkdir -p "$KEEP" && cp "$work"/*.log "$KEEP"; }
  rm -rf "$work"
}
trap cleanup EXIT
trap 'exit 2' INT TERM

"$checkout/braid" --version >/dev/null || exit 2
wheel=
if [[ ${needs:-} == *python* ]]; then wheel=$(flock "$checkout/clients" "$checkout/clients/build" python | tail -n 1) || exit 2; fi
if [[ ${needs:-} == *typescript* ]]; then flock "$checkout/clients" "$checkout/clients/stage" "$work/stage" || exit 2; fi
if [[ ${needs:-} == *kafka* ]]; then "$checkout/braid" bench run --target kafka --help >/dev/null || exit 2; fi

run() {
  cat >"$work/case.py" && cd "$work" || exit 2
  env -u http_proxy -u https_proxy -u HTTP_PROXY -u HTTPS_PROXY \
    PYTHONPATH="$here:$wheel" PYTHONDONTWRITEBYTECODE=1 PYTHONUNBUFFERED=1 TMPDIR="$work" \
    JAVA_OPTS="-Dio.netty.machineId=02:00:00:00:00:01 -XX:-UsePerfData -Djava.io.tmpdir=$work" \
    AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy \
    AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:8333 \
    timeout -s KILL 260 unshare -n -m -p -f --kill-child --mount-proc \
    bash -c 'ip link set lo up && "${PYTHON:-/usr/bin/python3}" case.py "$0"; exit $?' "$checkout" </dev/null
  case $? in 0) exit 0 ;; 11) exit 1 ;; *) echo "not set up"; exit 2 ;; esac
}
