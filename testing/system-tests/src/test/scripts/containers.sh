#!/usr/bin/env bash
# The image's entry point runs as processes of its user, with only the files that the Dockerfile copies,
# and the variables that Compose or Helm gives. The cluster is founded as the guide says, and keeps
# its messages through a restart of every node.
# Usage: containers.sh RELEASE compose|helm. Takes root, and docker-compose or helm.
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "$0")/isolated.bash"
deploy=${braid%/*}/deploy dockerfile=${braid%/*}/deploy/container/Dockerfile
user=$(sed -n 's/^USER //p' "$dockerfile") entry=$(sed -n 's/^ENTRYPOINT \["\(.*\)"\]/\1/p' "$dockerfile")
sed -n 's/^COPY //p' "$dockerfile" | while read -r files; do
  mkdir -p "image${files##* }" && (cd "${braid%/*}" && sh -c "cp ${files% *} $work/image${files##* }") || exit 1
done || broken "the Dockerfile copies what the release lacks"

# NAME COMMAND...: replaces this shell. A pod has an address of its own, $at.
enter() {
  mapfile -t variables < <(sed "s,=/var/lib/braid,=$work/volumes/$1,; s,=/etc/braid,=$work/keys,; s,=0.0.0.0,=${at:-0.0.0.0}," "$1.env")
  exec setpriv --reuid "${user%:*}" --regid "${user#*:}" --clear-groups env "${variables[@]}" JAVA_OPTS="$JAVA_OPTS" "$work/image$entry" "${@:2}"
}
client() (enter braid "$@")
ask() { filed client "$@" 2>>client.log; }
start_all() {
  for n in "${!nodes[@]}"; do
    at=${addresses[n]:-} enter "${nodes[n]}" server >>"$n.log" 2>&1 &
    pid[n]=$!
  done
}
addresses=()
mkdir keys volumes

compose() {
  command -v docker-compose >/dev/null || give_up "no docker-compose"
  docker-compose -f "$deploy/container/compose.yaml" --profile command config >rendered || broken "Compose refuses its file"
  nodes=(node-1 node-2 node-3)
}

chart() { helm "$@" "$deploy/helm" --values "$deploy/helm/example-values.yaml" --set grpc=true,kafka=true,kafkaConsumers=true,settings.replace-after-millis=600000; }
helm_chart() {
  command -v helm >/dev/null || give_up "no helm"
  chart lint --strict --quiet && chart template braid >rendered || broken "Helm refuses the chart"
  grep -qx '  minAvailable: 2' rendered || broken "the budget does not keep two of three nodes"
  ! helm template braid "$deploy/helm" >/dev/null 2>&1 || broken "the chart takes a cluster with no nodes"
  mapfile -t named < <(chart install braid --dry-run=client | grep -oP -- '--node \K\S+')
  "$braid" credentials --dir keys "${named[@]/#/--node=}" >/dev/null || broken "the chart's notes make no credentials"
  for n in "${!named[@]}"; do
    hosts=${named[n]#*=}
    nodes[n]=${hosts%%.*} addresses[n]=127.0.0.1$n
    echo "${addresses[n]} ${hosts/,/ }" >>hosts
  done
}
probe() { curl -fks --noproxy '*' "https://${addresses[0]}:8400/$1"; }

if [[ $case == helm ]]; then helm_chart; else compose; fi
/usr/bin/python3 "$scripts/containers.py" "$case" "$dockerfile" <rendered || give_up "no variables"
chown -R "$user" keys volumes && chmod 755 "$work"
start_all
if [[ $case == helm ]]; then
  within 120 probe health && ! probe ready || broken "before the founding, a node must be alive and not ready"
fi
ask cluster init --timeout 3m && ask topic create payments --timeout 60s && healthy 90 && send 1 100 || broken "no cluster"
for n in "${!nodes[@]}"; do stop "$n"; done
start_all
healthy 90 || broken "the cluster does not come back"
[[ $case == compose ]] || within 120 probe ready || broken "a node is never ready"
[[ $(ask consume payments --group ledger --count 100 --idle 60s | sort -n) == "$(seq 100)" ]] || broken "messages were lost"
say "the promise held"
