# T85. F24 with an import and edits by SQL that 0.5.0 committed together. After the upgrade, Ben's import of Ana's later save undoes those edits.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
start "CREATE TABLE seen (species TEXT, n INTEGER); INSERT INTO seen VALUES ('ibis', 1), ('teal', 2)" ana ben
must on ana export seen "$W/out.csv"
echo heron,5, >>out.csv
must on ana import seen "$W/out.csv" --update
save ana "INSERT INTO seen VALUES ('rail', 9); UPDATE seen SET n = 22 WHERE species = 'teal'"
T=$NEW
must on ben sync
echo coot,6, >>out.csv
run on ben import seen "$W/out.csv" --update
if refused --same-as; then run on ben import seen "$W/out.csv" --update $(grep -o -m 1 -- '--same-as [^ ]*' <<<"$said"); fi
if ((code == 3)) || refused 'export'; then right "a clash, or a clear refusal"; fi
want "the rows" "$(ask ben "SELECT * FROM seen ORDER BY 1")" "coot,6 heron,5 ibis,1 rail,9 teal,22"
