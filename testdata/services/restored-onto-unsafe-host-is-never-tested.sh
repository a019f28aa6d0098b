# A backup is put on a real Garage, which ignores
# If-Match, and made the home as guides/backups.md says. Right: one of those four commands refuses it. Control: the host is `bucket serve`.
. "$(dirname "$0")/lib.sh"
mkdir old; must found "$W/old"
if triggered; then garage; else standin; fi
upload old /surveys/rivers; rm -rf old
for step in "remote set origin s3://surveys/rivers --endpoint $url" "remote recover" "remote home origin --force" sync; do
  echo "\$ $step"; on office $step >said 2>&1; code=$?; cat said
  if ((code)); then triggered && grep -q 'condition of a write' said && exit 0; broke "$step exits $code"; fi
done
for n in a b c d e f; do must "$T" clone s3://surveys/rivers $n --endpoint "$url"; done
storm 1 a b c d e f; cat [a-f]-1.said | grep -v '^what was' | sort | uniq -c | sort -rn | head -n 6
lacking s3://surveys/rivers --endpoint "$url"; echo "called saved, and not on the host: [$lost]"
if triggered || [ -n "$lost" ]; then wrong "a host without conditional writes became the home"; fi
