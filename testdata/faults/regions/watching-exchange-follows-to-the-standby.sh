# An exchange watches while the home is lost, Ana's count goes to her region's standby, and a curator moves the survey there.
# Expected: the exchange follows by itself, and the whole has both of her counts once. Control: the home lasts.
# timed
. "$(dirname "$0")/../lib.sh"
two_regions
must on office remote standby "$W/spare"; syncs ana
must as office clone "$W/host" curator; syncs curator
TABLETRAIL_AUTHOR="office <office@example.org>" "$T" -C office exchange --watch >watch.said 2>&1 &
counts() { quiet curator sync; [ "$(ask curator "SELECT n FROM counts WHERE id = 1")" = "$1" ]; }
save ana "UPDATE counts SET n = n + 1 WHERE id = 1"
within 30 counts 11 || broke "the exchange doesn't work: $(cat watch.said)"
control || mv host lost
edit ana "UPDATE counts SET n = n + 100 WHERE id = 1"; exits "$(pick 9 0)" on ana sync
control || works as office -C curator remote home standby --force
edit ana "UPDATE counts SET n = n + 1000 WHERE id = 1"; does ana sync
within 60 counts 1111 || wrong "the whole has $(ask curator "SELECT n FROM counts WHERE id = 1"): $(tail -n 5 watch.said)"
right "the exchange has followed"
