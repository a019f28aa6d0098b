# Ana closes her laptop the moment that it says "saved". The home is destroyed, Ben's work goes to the standby, and both laptops are
# lost. The office makes the standby the home. Expected: Cy follows unasked, and has each count once and both photos. Control: the home lasts.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE); CREATE TABLE herons (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO herons VALUES (1, 0)"
joined ana ben cy; must on office remote standby "$W/spare"; syncs ana ben cy
photo 1.jpg; photo 2.jpg
edit ana "INSERT INTO visits VALUES (1, attach('$W/1.jpg')); UPDATE herons SET n = n + 1"
XDG_CONFIG_HOME=$W/settings/ana must lid ana
[[ $said == *"two copies"* ]] || syncs ana # a busy machine may put the second off
control || rm -rf host
edit ben "INSERT INTO visits VALUES (2, attach('$W/2.jpg')); UPDATE herons SET n = n + 10"
run on ben sync; want "Ben's exit code" $code "$(pick 9 0)"
control || ! grep -q '^saved' <<<"$said" || wrong "it says saved"
rm -rf ana ben
control || does office remote home standby --force
edit cy "UPDATE herons SET n = n + 100"; does cy sync
gives cy "SELECT n FROM herons" 111
opens cy 1 1.jpg && opens cy 2 2.jpg || wrong "a photo can't be opened"
does cy verify --remote
