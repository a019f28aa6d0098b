#!/usr/bin/env bash
# Ana adds 3 to a count of 10, and the office adds 4. While she commits, the disk fails to describe one file. It needs strace, which plays the disk.
# Right: her commit fails and can be made again, or it works. Either way her sync lands, and the count is 17. In the control the disk is sound.
. "$(dirname "$0")/../lib.sh"
strace -qq -o /dev/null true || broke "no strace"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10)" ana
send office "UPDATE traps SET n = n + 4"
must on ana sql "UPDATE traps SET n = n + 3"
TABLETRAIL_AUTHOR="ana <ana@example.org>" run strace -f -qq -o /dev/null -P "$(realpath ana)/.tabletrail/additions" \
  -e "inject=%%stat:$(pick error=EIO delay_enter=1)" "$T" -C "$(realpath ana)" commit -m Monday
works on ana sync -m Monday
want "the count" "$(ask ana "SELECT n FROM traps")" 17
