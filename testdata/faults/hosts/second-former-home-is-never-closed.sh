# The home is lost twice. The second comes back, and takes the work of Ben, who can't reach the third and is then lost.
# Expected: the office's next sync brings that over, though the first home never answers. Control: it has given the first up.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS"; joined ben; must on office remote standby "$W/second"; syncs ben
rm -rf host; must on office remote home standby --force; must on office remote standby "$W/third"; syncs ben
triggered || must on office remote remove former
mv second away; must on office remote home standby --force; mv away second
mv third away; save ben "INSERT INTO counts VALUES (1, 12)"; mv away third; rm -rf ben
does office sync; does office sync
gives office "SELECT n FROM counts" 12
