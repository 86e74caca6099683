# shellcheck shell=bash
# COMMAND...: `consume` refuses a pipe, so it is given a file, which is printed once it has ended.
filed() {
  local file status=0
  [[ " $* " == *" consume "* ]] || { "$@"; return; }
  file=$(mktemp)
  "$@" >"$file" || status=$?
  cat "$file"
  rm "$file"
  return $status
}
