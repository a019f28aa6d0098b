# G131. With --type code=TEXT and --type member.code=PRIVATE(office), the repeat's column is public in about one run of eight. So this tries 150.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
own=$(pick code serial)
printf '%s\n' "$own,KEY" 7,uuid:a >h.csv
printf '%s\n' code,PARENT_KEY,KEY "$SECRET,uuid:a,uuid:a/member[1]" >h-member.csv
must python3 -m zipfile -c h.zip h.csv h-member.csv
for ((n = 1; n <= 150; n++)); do
  must on office import --source "h$n" "$W/h.zip" --type "$own=TEXT" --type 'member.code=PRIVATE(office)'
  grep -q 'member (code PRIVATE' <<<"$said" || { echo "run $n: $said"; break; }
done
must on office sync -m downloads
kept_secret
