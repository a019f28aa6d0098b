# The home moves to its standby twice while Ana is away. Expected: one sync follows both moves, and says that her work is saved.
# Control: it moves once.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS"; joined ana; must on office remote standby "$W/second"; syncs ana
rm -rf host; must on office remote home standby --force
if triggered; then must on office remote standby "$W/third"; mv second away; must on office remote home standby --force; mv away second; fi
edit ana "INSERT INTO counts VALUES (1, 12)"; does ana sync
grep -q '^saved' <<<"$said" || wrong "it doesn't say saved"
does office sync; gives office "SELECT n FROM counts" 12
