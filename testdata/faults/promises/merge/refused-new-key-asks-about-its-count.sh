#!/usr/bin/env bash
# A53. Cy adds 5 to 10 herons, and Ann corrects the site's code. Bob's stale edit waits, and the curator takes it.
# Right: the herons get a conflict row, each answer to it gives what it shows, and a later addition counts.
. "$(dirname "$0")/../../lib.sh"
own_settings
# story BOBS_EDIT ANSWER SITE
story() {
  cd "$(mktemp -dp "$W")"
  start "$SURVEY" ann bob cy
  save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"
  hears ann; save ann "UPDATE sites SET code = 'A2' WHERE code = 'A'"
  clash bob "UPDATE sites SET $1 WHERE code = 'A'"
  hears office; exits 3 on office review
  must on office resolve --theirs
  run on office conflicts
  must on office resolve "--$2"; must on office sync -m review
  hears cy; save cy "UPDATE sites SET herons = herons + 100 WHERE depth = 1"
  got=$(ask cy "SELECT code || ' ' || herons FROM sites JOIN samples ON site = code")
  [ "$got" = "$3" ] || ${WRONG:-wrong} "$1, $2: got $got, want $3"
}
story "name = 'old weir'" add "A 115"
story "name = 'old weir'" ours "A 115"
story "name = 'old weir'" theirs "A 110"
story "herons = herons + 3" add "A 118"
story "herons = herons + 5" add "A 120"
story "code = 'A3', herons = herons + 3" add "A3 118"
right "no count went unasked"
