# shellcheck shell=bash
# `kill` that reaches only what this script started. A node may have ended minutes before its ID is
# signalled. A busy machine has by then given that ID to a process or a thread of another test.
export SCRIPT_RUN=$$-$RANDOM$RANDOM

# A child, or one that has the mark: a node of `cluster up` has no parent left.
is_own() {
  local status=
  { IFS= read -rd '' status <"/proc/$1/status"; } 2>/dev/null || [[ $status ]] || return 1
  [[ $status == *$'\nTgid:\t'$1$'\n'* ]] || return 1
  [[ $status == *$'\nPPid:\t'"$$"$'\n'* || $status == *$'\nPPid:\t'$BASHPID$'\n'* ]] ||
    grep -sqzxF "SCRIPT_RUN=$SCRIPT_RUN" "/proc/$1/environ"
}

kill() { # [-SIGNAL] ID...
  local signal=-TERM id own=()
  if [[ ${1:-} == -* ]]; then signal=$1 && shift; fi
  for id; do if is_own "$id"; then own+=("$id"); fi; done
  ((${#own[@]})) && builtin kill "$signal" "${own[@]}"
}
