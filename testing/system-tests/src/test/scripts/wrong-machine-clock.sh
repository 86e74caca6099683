#!/usr/bin/env bash
# The clock of a client's machine misleads it. Cases:
#   suspended  A worker's machine is suspended, which its monotonic clock leaves out, until another
#              worker has its sub-key. It wakes, and hears nothing for a second.
#   fast       'group seek --to 5m' runs on a machine whose clock is ten minutes fast.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/isolated.bash"

await_call() { within 120 grep -qx "$1" calls || give_up "no call $1"; }

suspended() {
  cc -shared -fPIC -o "$work/clock.so" "$scripts/stopped-clock.c" || give_up "no compiler"
  head -c 8 /dev/zero >"$work/lag"
  cat >"$work/Slow.java" <<'JAVA'
void main(String[] args) {
  dev.braid.client.Braid.connect(args[0]).worker("payments", "ledger", delivery -> {
    IO.println(args[1] + " " + new String(delivery.message().value()));
    Thread.sleep(5);
  }).stopped().join();
}
JAVA
  seq 9000 | ask produce payments --key shop --sub-key order >/dev/null || give_up "not saved"
  LAG=$work/lag LD_PRELOAD=$work/clock.so "$braid" java "$work/Slow.java" "$seeds" A >>"$work/calls" 2>"$work/a.log" &
  pid[8]=$!
  await_call "A 200"
  kill -STOP "${pid[8]}" && sleep 0.1
  local since ports last stale
  since=$(date +%s%N)
  ports=$(ss -Htnp | awk -v p="pid=${pid[8]}," 'index($0, p) { sub(/.*:/, "", $4); print $4 }' | paste -sd,)
  nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }
    add rule inet cut in tcp dport { $ports } drop; add rule inet cut in tcp sport { $ports } drop" || give_up "no nftables"
  "$braid" java "$work/Slow.java" "$seeds" B >>"$work/calls" 2>"$work/b.log" &
  pid[9]=$!
  await_call "B 1500"
  python3 -c "import struct; open('$work/lag', 'r+b').write(struct.pack('q', $(date +%s%N) - $since))"
  last=$(grep ^B "$work/calls" | tail -1 | cut -d' ' -f2)
  echo woken >>"$work/calls"
  kill -CONT "${pid[8]}" && sleep 1
  nft delete table inet cut && sleep 3
  stale=$(sed -n '/woken/,$p' "$work/calls" | awk -v last="$last" '$1 == "A" && $2 <= last' | wc -l)
  say "A began $stale calls for messages that B had handled"
  ((stale <= 1))
}

fast() {
  command -v faketime >/dev/null || give_up "no faketime"
  send 1 500 >/dev/null || give_up "not saved"
  local ahead got
  for ahead in 0 600; do
    ask consume payments --group "g$ahead" --count 1 >/dev/null
    FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 faketime -m -f "+$ahead" \
      "$braid" group seek payments "g$ahead" --to 5m --seeds "$seeds" || give_up "no seek"
    got=$(ask consume payments --group "g$ahead" --count 500 --idle 20s | sort -u | wc -l)
    say "the command's clock is $ahead s fast: the group got $got of 500"
    ((got == 500)) || return
  done
}

found 3
case $case in
  suspended) suspended ;;
  *) fast ;;
esac
