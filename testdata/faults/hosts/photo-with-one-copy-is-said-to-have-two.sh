# Ana pushes a photo before she has heard of the standby, or it gets there and the standby is restored from a backup. She then syncs,
# and is lost with the home. Expected: what was said to have two copies is in the new home. Control: no push and no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
two_copies() { for _ in 1 2 3; do does ana sync; ! grep -q 'two copies' <<<"$said" || return 0; done; wrong "she never has two copies"; }
for way in push restore; do
  rm -rf host spare office ana settings
  curated_survey "$COUNTS_AND_VISITS"; cloned ana; must on office remote standby "$W/spare"
  photo 1.jpg; edit ana "INSERT INTO visits VALUES (1, attach('$W/1.jpg'))"
  case $(pick $way none) in
    push) must on ana push ;;
    restore) cp -a spare backup; two_copies; rm -rf spare; mv backup spare ;;
  esac
  two_copies; rm -rf ana host
  does office remote home standby --force; does office sync
  opens office 1 1.jpg || wrong "after the $way, the photo is lost"
done
