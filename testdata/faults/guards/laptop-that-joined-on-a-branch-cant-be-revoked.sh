#!/usr/bin/env bash
# O23, P76. Ana joins, and her work lands on the branch north. Right: `members` shows her last sync and her laptop, and revoking that
# laptop by its key stops her work. Control: her work lands on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; invite carla ana; must on carla branch north; must on carla push origin north; must on ana fetch
branch=main; triggered && { branch=north; must on ana switch north; }
save ana "INSERT INTO visits VALUES ('weir')"; must on carla sync
want "her last sync" "$(ask carla "SELECT last_sync IS NOT NULL FROM trail_members WHERE email = 'ana@example.org'")" 1
key=$(json '"".join(l["key"] for m in j["members"] if m["email"] == "ana@example.org" for l in m["laptops"])' carla members)
may carla members revoke ana@example.org --key "${key:-none}"; want "the revocation's exit code" "$code" 0
must on ana sql "INSERT INTO visits VALUES ('ford')"; may ana sync -m late; must on carla sync
want "her later visit" "$(on carla sql --at "origin/$branch" --format csv "SELECT * FROM visits" | grep -c ford)" 0
