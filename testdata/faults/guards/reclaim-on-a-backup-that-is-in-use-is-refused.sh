#!/usr/bin/env bash
# P80, P89. The host and the only curator's laptop are both lost, and the backup is restored at a new address. Ben tries to save a visit there. Carla clones it, reclaims
# the survey, and commits a change to a locked table before she names the home. Right: all of that stands, and nobody is warned. Control: the backup is restored at the old address.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben
backup; rm -rf host carla logins/carla
triggered && new=moved || new=host
cp -a backup $new
for n in ana ben; do must on $n remote set origin "$W/$new"; must on $n sync; done
edit ben "INSERT INTO visits VALUES ('ford')"; may ben sync
exits 0 as carla-2 clone "$W/$new" carla-2
exits 1 on carla-2 members reclaim; key=$(grep -oE '[0-9a-f]{64}' <<<"$said") || broke "no key: $said"
codes=$(for n in ana ben; do json 'j["code"]' $n members vouch carla@example.org "$key"; done)
does carla-2 members reclaim $codes; does carla-2 sync
edit carla-2 "UPDATE species SET note = 'crested' WHERE name = 'newt'"; may carla-2 sync
does carla-2 remote home origin --force; does carla-2 sync; does ben sync
edit ana "INSERT INTO visits VALUES ('weir')"
want "whether Ana syncs with the home" "$(json 'j["home"], j["outcome"]' ana sync)" "(True, 'landed')"
want "the visits" "$(ask ana "SELECT count(*) FROM visits WHERE what IN ('ford', 'weir')")" 2
want "the newt's note" "$(ask ana "SELECT note FROM species WHERE name = 'newt'")" crested
does ben sync; unsuspected ana; unsuspected ben; unsuspected carla-2
