# Z34. The office shifts the numbers of 60,000 sites, and four samples follow each. 48,000 sites take 6 s of CPU.
# Right: it ends within 40 s of CPU. Wrong: it has not ended after twelve minutes. The control has 30,000 sites.
. "$(dirname "$0")/lib.sh"
start "$(sites "$(pick 60000 30000)")"
shift_sites() (ulimit -t 40; capped 200 office sql "UPDATE sites SET id = -id; UPDATE sites SET id = 1 - id")
run shift_sites
want "the exit code" "$code" 0
