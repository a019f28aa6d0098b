#!/usr/bin/env bash
# L13. Ben adds a site, and renumbers it in his next commit. A lock holds it. Right: `log` marks the first commit too.
# Control: he renames the site instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT)" ben
set_rules curators office@example.org locked sites
MESSAGE="His site" edit ben "INSERT INTO sites VALUES (7, 'ford')"
if triggered; then clash ben "UPDATE sites SET id = 8"; else clash ben "UPDATE sites SET name = 'old ford'"; fi
step office sync; waiting=$(on office log | grep 'His site' | grep -c 'wait\|held')
must on office review --reject $(branches office) -m No; step office sync
want "the marks while it waits, and afterwards" "$waiting $(on office log | grep 'His site' | grep -c rejected)" "1 1"
