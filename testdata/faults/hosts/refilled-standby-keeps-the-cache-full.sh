# The standby is emptied, and the office fills it again. Expected: Ana keeps her photo meanwhile, and can drop it afterwards.
# Control: it is not emptied.
. "$(dirname "$0")/../lib.sh"
curated_survey "$COUNTS_AND_VISITS"; cloned ana; must on office remote standby "$W/spare"
photo 1.jpg; save ana "INSERT INTO visits VALUES (1, attach('$W/1.jpg'))"; syncs ana
if triggered; then
  rm -r spare/*; syncs ana
  refuses 'sync first' ana files drop || wrong "she drops a photo that only the home has"
fi
must on office remote standby "$W/spare"; syncs ana ana
works on ana files drop; grep -q 'dropped 1 file' <<<"$said" || wrong "the photo stays"
