#!/usr/bin/env bash
# O23, P76. Ana joins, and her work lands on the branch north. Right: `members` shows her last sync and her laptop, and revoking that
# laptop by its key stops her work. Control: her work lands on main.
. "$(dirname "$0")/lib.sh"
survey; invite carla ana; must carla branch north; must carla push origin north; must ana fetch
branch=main; trigger && { branch=north; must ana switch north; }
work ana "INSERT INTO visits VALUES ('weir')"; must carla sync
want "her last sync" "$(ask carla "SELECT last_sync IS NOT NULL FROM trail_members WHERE email = 'ana@example.org'")" 1
key=$(json '"".join(l["key"] for m in j["members"] if m["email"] == "ana@example.org" for l in m["laptops"])' carla members)
may carla members revoke ana@example.org --key "${key:-none}"; want "the revocation's exit code" "$code" 0
must ana sql "INSERT INTO visits VALUES ('ford')"; may ana sync -m late; must carla sync
want "her later visit" "$(on carla sql --at "origin/$branch" --format csv "SELECT * FROM visits" | grep -c ford)" 0
