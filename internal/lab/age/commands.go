package age

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/lab/proc"
)

var groups = []struct {
	name string
	play func(*timer)
}{
	{"look", timeLooking},
	{"sql", timeSQL},
	{"page", timePage},
	{"past", timePast},
	{"edit", timeEditing},
	{"sync", timeSyncs},
	{"away", timeAbsence},
	{"review", timeReview},
	{"clone", timeClone},
	{"upkeep", timeUpkeep},
	{"verify", timeVerifying},
}

// The fifth sync wrote these rows.
const (
	oldEntry   = "SELECT commit_hash FROM trail_history_diary WHERE id = (SELECT id FROM diary WHERE note = 'day of sync 5' LIMIT 1)"
	oldMessage = "Sync 5, commit 3"
)

// dates returns a time halfway back through a laptop's history, and one that is an hour before its end.
func (t *timer) dates(l *proc.Laptop) (halfway, lately string) {
	first, _ := time.Parse(time.DateTime, t.value(l, "SELECT date FROM trail_tags WHERE name = '"+startTag+"'"))
	last, _ := time.Parse(time.DateTime, t.value(l, "SELECT date FROM trail_log LIMIT 1"))
	return first.Add(last.Sub(first) / 2).Format(time.RFC3339), last.Add(-time.Hour).Format(time.RFC3339)
}

func timeLooking(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	old := t.value(l, oldEntry)
	halfway, lately := t.dates(l)
	for _, command := range []string{"status", "tables", "schema", "branch", "tag", "diff", "show", "rule", "remote", "members", "files", "config"} {
		t.time(command, l, "", command)
	}
	t.time("members, again", l, "Staff", "members")
	t.time("log -n 20", l, "Merge", "log", "-n", "20")
	t.time("log --stat -n 20", l, "Merge", "log", "--stat", "-n", "20")
	t.time("log --since", l, "Merge", "log", "--since", lately)
	t.time("log --until -n 20", l, "Staff", "log", "--until", halfway, "-n", "20")
	t.time("log --author -n 20", l, "Staff 5 ", "log", "--author", "staff5@", "-n", "20")
	t.time("log --author, of one who seldom commits", l, "Import the survey", "log", "--author", "cara@")
	t.time("log --table, of a quiet table", l, "Import the survey", "log", "--table", "sites")
	t.time("log --table --key", l, oldMessage, "log", "--table", "plots", "--key", "5")
	t.time("show, of an old short hash", l, "day of sync 5", "show", fmt.Sprintf("%.8s", old))
	t.time("hash", l, "", "hash")
	t.time("blame", l, "Staff", "blame", "plots", "5")
	t.time("blame, of a row that clashed", l, "Staff", "blame", "disputed_plots", "1")
	t.time("diff HEAD~50 HEAD", l, "diary", "diff", "HEAD~50", "HEAD", "--stat")
	t.time("review --list", l, "", "review", "--list")
}

func timeSQL(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	for _, query := range [][2]string{
		{"one row", "SELECT * FROM plots WHERE id = 5"},
		{"trail_log", "SELECT * FROM trail_log LIMIT 20"},
		{"trail_log, of one commit", fmt.Sprintf("SELECT * FROM trail_log WHERE commit_hash = '%s'", t.value(l, oldEntry))},
		{"trail_members", "SELECT count(*) FROM trail_members"},
		{"trail_branches", "SELECT count(*) FROM trail_branches"},
		{"trail_tags", "SELECT * FROM trail_tags"},
		{"trail_diff", "SELECT count(*) FROM trail_diff('HEAD~50', 'HEAD')"},
		{"trail_history, of one row", "SELECT * FROM trail_history_plots WHERE id = 5"},
		{"trail_history, of a key's start", "SELECT * FROM trail_history_gauges WHERE plot = 5"},
		{"trail_resolutions", "SELECT count(*) FROM trail_resolutions"},
		{"trail_held", "SELECT count(*) FROM trail_held"},
		{"trail_conflicts", "SELECT count(*) FROM trail_conflicts"},
		{"trail_schema", "SELECT count(*) FROM trail_schema"},
	} {
		t.time("sql: "+query[0], l, "", "sql", query[1])
	}
}

func timePage(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	old := t.value(l, oldEntry)
	halfway, _ := t.dates(l)
	commit := fmt.Sprintf(`{"commit": %q}`, old)
	t.page(l, "status", "status", `{}`)
	t.page(l, "rows", "a table", `{"table": "plots", "limit": 100}`)
	t.page(l, "past", "a cell's past", `{"table": "plots", "key": "gQU=", "column": "cover"}`)
	t.page(l, "held", "held rows", `{"table": "disputed_plots"}`)
	t.page(l, "history", "history", `{}`)
	t.page(l, "history", "an old commit in it", fmt.Sprintf(`{"find": %q}`, old))
	t.page(l, "commits", "commits until a date", fmt.Sprintf(`{"until": %q}`, halfway))
	t.page(l, "commits", "commits of a quiet table", `{"table": "sites"}`)
	t.page(l, "commits", "commits of an author", `{"author": "cara@"}`)
	t.page(l, "merged", "what a merge brought", fmt.Sprintf(`{"commit": %q}`, t.value(l, "SELECT commit_hash FROM trail_log WHERE message LIKE 'Merge%' LIMIT 1")))
	t.page(l, "members", "members", `{}`)
	t.page(l, "diff", "an old commit's changes", commit)
	t.page(l, "ways-back", "ways to undo it", commit)
	t.page(l, "waiting", "what waits", `{}`)
	t.page(l, "decisions", "decisions", `{}`)
	t.page(l, "decisions", "own decisions", `{"mine": true}`)
	t.page(l, "rejections", "rejections", `{}`)
}

const countDiary = "SELECT count(*) FROM diary"

func timePast(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	t.time("diff start HEAD", l, "diary", "diff", startTag, "HEAD", "--stat")
	for _, change := range []string{"ADD COLUMN depth INTEGER DEFAULT 3", "DROP COLUMN name"} {
		t.do(l, "sql", "ALTER TABLE disputed_plots "+change)
		t.do(l, "commit", "-m", change)
		t.time("--at HEAD~50, after "+strings.Fields(change)[0]+" COLUMN", l, "", "sql", "--at", "HEAD~50", countDiary)
	}
}

func timeEditing(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	old := t.value(l, oldEntry)
	t.time("sql: UPDATE of one cell", l, "", "sql", "UPDATE plots SET name = 'the weir' WHERE id = 5")
	t.time("commit", l, "", "commit", "-m", "Name the plot")
	t.time("undo", l, "", "undo")
	t.time("restore", l, "", "restore")
	t.time("revert, of an old commit", l, "", "revert", old)
	t.time("switch -c", l, "", "switch", "-c", "trial")
	t.do(l, "sql", "UPDATE plots SET name = 'the ford' WHERE id = 6")
	t.do(l, "commit", "-m", "Name another")
	t.time("switch", l, "", "switch", "main")
	t.time("merge", l, "", "merge", "trial")
	file := filepath.Join(t.scratch, "plots.csv")
	t.time("export", l, "", "export", "plots", file)
	t.do(l, "sql", "UPDATE plots SET name = 'the mill' WHERE id = 7")
	t.replaceIn(file, "plot 8,", "the dam,")
	t.time("import --update", l, "1 changed", "import", "plots", file, "--update")
	t.replaceIn(file, "plot 9,", "plot 9,1")
	t.time("import --update, of a cell with a past", l, "changed", "import", "plots", file, "--update")
}

func (t *timer) replaceIn(path, old, with string) {
	data, err := os.ReadFile(path)
	t.err = cmp.Or(t.err, err, os.WriteFile(path, []byte(strings.Replace(string(data), old, with, 1)), 0o666))
}

func (t *timer) commit(l *proc.Laptop, script string) {
	t.do(l, "sql", script)
	t.do(l, "commit", "-m", "Work in the field")
}

func timeSyncs(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	t.time("fetch", l, "", "fetch")
	t.commit(l, "UPDATE plots SET name = 'the weir' WHERE id = 5")
	t.time("sync of one cell", l, "saved", "sync")
	t.time("tag", l, "", "tag", "today")
	t.time("push, of that tag", l, "", "push", "origin", "today")
	t.time("pull", l, "", "pull")
	behind := t.laptop("ben", t.folder.Behind())
	t.commit(behind, "UPDATE plots SET name = 'the ford' WHERE id = 6")
	t.time("sync, 1,000 behind", behind, "saved", "sync")
}

// timeAbsence has a laptop that has only the import add, correct and delete rows. One of its corrections clashes.
func timeAbsence(t *timer) {
	away := t.laptop("cy", t.folder.Away())
	lander := t.laptop("ana", t.folder.Laptop())
	other := t.laptop("ben", t.folder.Laptop())
	t.commit(away, "INSERT INTO sightings (id, plot, note) VALUES ('far away', 1, 'an otter')")
	t.commit(away, "UPDATE plots SET name = 'the weir' WHERE id = 5; UPDATE plots SET cover = -7 WHERE id = 6")
	t.commit(away, fmt.Sprint("DELETE FROM disputed_plots WHERE id = ", disputedPlots-1))
	t.saveAndClose(away)
	t.time("landing a laptop that was away throughout", lander, "", "sync")
	t.time("the next sync of any other", other, "", "sync")
	if note := t.value(other, "SELECT note FROM sightings WHERE id = 'far away'"); note != "an otter" && t.err == nil {
		t.err = fmt.Errorf("the returning laptop's row is %q", note)
	}
	t.time("the sync of that laptop", away, "", "sync")
}

func timeReview(t *timer) {
	l := t.laptop("cara", t.folder.Laptop())
	t.time("review", l, "conflict", "review")
	t.time("conflicts", l, "cover", "conflicts")
	t.time("resolve, of one", l, "", "resolve", "--theirs", "--table", "disputed_plots", "--where", "id = 0")
	t.time("resolve, of the rest", l, "", "resolve", "--ours")
	t.time("commit of the review", l, "", "commit", "-m", "Review")
	t.time("sync of the review", l, "saved", "sync")
}

func timeClone(t *timer) {
	l := t.laptop("dee", "")
	t.run("clone", l, proc.Command{Args: []string{"clone", t.folder.Host(), l.Dir}, Outside: true})
	halfway, _ := t.dates(l)
	t.time("--at a date halfway back, on that clone", l, "", "sql", "--at", halfway, countDiary)
	t.time("gc, of that clone", l, "", "gc")
}

func timeUpkeep(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	t.time("gc", l, "", "gc")
	t.time("verify", l, "", "verify")
	t.time("gc --remote", l, "", "gc", "--remote")
}

func timeVerifying(t *timer) {
	l := t.laptop("ana", t.folder.Laptop())
	t.time("verify --remote", l, "", "verify", "--remote")
	t.time("verify --remote, again", l, "", "verify", "--remote")
}
