# The standby loses its packs, and the office names it again. Expected: that doesn't exit 0 unless the standby can be cloned, and a
# repair makes it whole. Control: it loses nothing.
. "$(dirname "$0")/../lib.sh"
curated_survey "$COUNTS"; save office "$(numbers 1 3000)"; must on office remote standby "$W/spare"
control || rm -r spare/packs
run on office remote standby "$W/spare"
if ((code != 0)); then
  grep -q repair <<<"$said" || wrong "it names no way on"
  does office verify --remote standby --repair; does office gc --remote
fi
look_fresh spare; gives fresh "SELECT count(*) FROM counts" 3000
