# Z34. The office shifts the numbers of 60,000 sites, and four samples follow each. 48,000 sites take 6 s of CPU.
# Right: it ends within 40 s of CPU. Wrong: it has not ended after twelve minutes. The control has 30,000 sites.
. "$(dirname "$0")/../../lib.sh"
own_settings
count=$(pick 60000 30000)
start "$(sites "$count")"
run metered 40 office sql "UPDATE sites SET id = -id; UPDATE sites SET id = 1 - id"
want "the exit code" "$code" 0
want "the shifted sites" "$(ask office "SELECT count(*) FROM sites WHERE name = 's' || (id - 1)")" "$count"
want "the samples that followed" "$(ask office "SELECT count(*) FROM samples WHERE site = (id + 3) / 4 + 1")" $((4 * count))
