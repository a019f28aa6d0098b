# J33. A whole file was linked by 0.5.0, and the new release has seen it. Once it is deleted, link refuses to make it again.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
new=$T; T=$(pick "$OLD5" "$T")
must "$T" init office
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY)"
must on office link f.sqlite
T=$new
must on office link f.sqlite
rm f.sqlite
run on office link f.sqlite
want "the exit code" $code 0
