#!/usr/bin/env bash
# A file of lines that was saved on Windows goes through `braid produce`. Its messages should be its lines, as they are with --json,
# or the command should warn. The control is the same file with plain line ends.
source "$(dirname "$0")/lib.sh"
run <<'EOF'
import re
from kit import *
site, wanted = Site(1), ["ORDER-1001", "ORDER-1002"]
def stored(topic, end):
    site.do("topic", "create", topic)
    done = site.attempt("produce", topic, text="".join(it + end for it in wanted))
    return [it["value"] for it in site.json("read", topic)], done.returncode, re.search("carriage|CRLF|line end", done.stdout + done.stderr)
require(stored("plain", "\n")[0] == wanted, "the control failed")
values, status, warning = stored("windows", "\r\n")
finish(values == wanted or bool(warning), f"it stored {values}, with status {status} and {'a' if warning else 'no'} warning")
EOF
