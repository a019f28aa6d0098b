package linking_test

import (
	"testing"

	"tabletrail"
)

func TestAnEditThatMayBeARoundingIsAskedAbout(t *testing.T) {
	const (
		long, short = "9007199254740993", "9007199254740992"
		fine, cut   = "2026-03-01 09:00:00.123456", "2026-03-01 09:00:00.123"
		before      = long + " " + long + " " + fine
	)
	for name, c := range map[string]struct{ script, clashes, after string }{
		"an integer": {"UPDATE tags SET n = " + short, "cell tags [" + long + "] n", long + " " + short + " " + fine},
		"a real":     {"UPDATE tags SET n = CAST(n AS REAL)", "cell tags [" + long + "] n", long + " " + short + " " + fine},
		"a key":      {"UPDATE tags SET id = " + short, "delete tags [" + long + "]", short + " " + long + " " + fine},
		"a time":     {"UPDATE tags SET at = '" + cut + "'", "cell tags [" + long + "] at", long + " " + long + " " + cut},
		"a new row":  {"REPLACE INTO tags SELECT id, CAST(n AS REAL), at FROM tags", "tangle tags [" + long + "]", long + " " + short + " " + fine},
	} {
		for take, want := range map[string]string{"ours": before, "theirs": c.after} {
			t.Run(name+", "+take, func(t *testing.T) {
				t.Parallel()
				o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
				o.ana.Commit("CREATE TABLE tags (id INTEGER PRIMARY KEY, n INTEGER, at TIMESTAMP); INSERT INTO tags VALUES (" + long + ", " + long + ", '" + fine + "')")
				o.edit(c.script)
				o.wantClash(c.clashes, take)
				o.share()
				o.want(o.ben, "id, n, at", "tags", want)
			})
		}
	}
}
