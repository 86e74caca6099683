#!/usr/bin/env bash
# usage: history.sh RELEASE/braid NAME-history.tar.gz
# Makes a release write what OldHistoryIT opens: three nodes' folders, an archive, a bookmark of
# the cluster and one of the archive, and the lines that the release itself read from each.
set -euo pipefail
braid=$(readlink -f "$1") sample=$(readlink -f "$2")
work=$(mktemp -d)
cd "$work"
trap 'jobs -p | xargs -r kill; "$braid" cluster down --dir . >/dev/null; rm -rf "$work"' EXIT
export BRAID_SEEDS=127.0.0.1:6401

send() {
  for number in $(seq "$1" "$2"); do
    printf '{"key": "shop-%d", "sub_key": "order-%d", "value": "%04d"}\n' $((number % 15)) $((number % 15)) "$number"
  done | "$braid" produce payments --json
}

"$braid" cluster up --dir . --port 6401
"$braid" topic create payments --lanes 2 --retention unlimited
"$braid" archive run payments --archive archive &
copier=$!
send 1 60
"$braid" consume payments --group ledger --count 60 >/dev/null
"$braid" lane split "$("$braid" read payments --json --count 1 | python3 -c 'import json; print(json.loads(input())["lane"])')"
send 61 120
until [[ $("$braid" read payments --archive archive --offline | wc -l) == 120 ]]; do sleep 1; done
sleep 10 # For the group's progress to be archived.
kill $copier && wait $copier || true

"$braid" read payments --json >all
"$braid" read payments --json --count 70 --bookmark cluster.bookmark >cluster.read
"$braid" read payments --json --count 70 --bookmark archive.bookmark --archive archive --offline >archive.read
"$braid" cluster down --dir .
tar -czf "$sample" --owner=0 --group=0 --exclude=reserve node-*/data archive all ./*.bookmark ./*.read
