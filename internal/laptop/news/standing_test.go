package news_test

import (
	"path/filepath"
	"strconv"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const survey = `CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
	CREATE TABLE traps (code TEXT PRIMARY KEY); INSERT INTO traps VALUES ('T1');
	CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, trap TEXT REFERENCES traps ON DELETE CASCADE, note TEXT);
	INSERT INTO visits VALUES (1, 'weir', NULL, NULL), (2, 'weir', NULL, NULL), (7, 'weir', 'T1', NULL);
	CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE ON DELETE CASCADE, species TEXT, n INTEGER, seen COUNTER,
		note TEXT, PRIMARY KEY (visit, species));
	INSERT INTO counts VALUES (1, 'mayfly', 12, 0, NULL), (2, 'mayfly', 30, 0, NULL)`

// A standingStory has what the curator writes before and after Ben's sync, his commits, and her answer.
// Where she wrote first, that is to the clashes alone, and she accepts what a rule holds.
// turnedDown has the numbers of the commits that lose something. Those are model-labelled.
type standingStory struct {
	name, before, after string
	ben                 []string
	take, turnedDown    string
}

const (
	hers      = "UPDATE counts SET n = 13 WHERE visit = 1"
	his       = "UPDATE counts SET n = 14 WHERE visit = 1"
	hisOther  = "UPDATE counts SET n = 31 WHERE visit = 2"
	hisNote   = "UPDATE counts SET note = 'dry' WHERE visit = 1"
	renumber  = "UPDATE visits SET id = 10 WHERE id = 1"
	shift     = "UPDATE visits SET id = 3 WHERE id = 2; UPDATE visits SET id = 2 WHERE id = 1"
	noFord    = "DELETE FROM sites WHERE code = 'ford'"
	fordVisit = "INSERT INTO visits VALUES (4, 'ford', NULL, NULL)"
	heron     = "INSERT INTO counts VALUES (4, 'heron', 2, 0, NULL)"
	noNotes   = "ALTER TABLE counts DROP COLUMN note"
	noTraps   = "DELETE FROM traps"
)

var standingStories = []standingStory{
	{"a plain clash", hers, "", []string{his, hisOther, hisNote}, "ours", "1"},
	{"a plain clash that he wins", hers, "", []string{his, hisOther, hisNote}, "theirs", ""},
	{"renumbered before the hold", hers + ";" + renumber, "", []string{his, hisOther, hisNote}, "ours", "1"},
	{"renumbered after the hold", hers, renumber, []string{his, hisOther, hisNote}, "ours", "1"},
	{"renumbered, and he wins", hers, renumber, []string{his, hisOther, hisNote}, "theirs", ""},
	{"renumbered to the key of a row that landed", hers, shift, []string{his, hisOther}, "ours", "1"},
	{"renumbered by himself", hers, "", []string{his, renumber, hisOther}, "ours", "1"},
	{"two new rows, and renumbered", "INSERT INTO counts VALUES (1, 'newt', 1, 0, NULL)", renumber,
		[]string{"INSERT INTO counts VALUES (1, 'newt', 2, 0, NULL)", hisOther}, "ours", "1"},
	{"a refused visit", noFord, "", []string{fordVisit, heron, hisOther}, "ours", "1,2"},
	{"a visit that brings its site back", noFord, "", []string{fordVisit, heron, hisOther}, "theirs", ""},
	{"two new numbers, and both stay", renumber, "", []string{"UPDATE visits SET id = 4 WHERE id = 1", heron}, "both", ""},
	{"two new numbers", renumber, "", []string{"UPDATE visits SET id = 4 WHERE id = 1", hisOther}, "ours", "1"},
	{"two new visits", "INSERT INTO visits VALUES (4, 'weir', NULL, NULL)", "", []string{fordVisit, hisOther}, "ours", "1"},
	{"his drop of a column", hisNote, "", []string{noNotes, hisOther}, "ours", "1"},
	{"his drop of a table", hers, "", []string{"DROP TABLE counts", fordVisit}, "ours", "1"},
	{"his deletion", hers, "", []string{"DELETE FROM visits WHERE id = 1", hisOther}, "ours", "1"},
	{"his deletion, which wins", hers, "", []string{hisNote, "DELETE FROM visits WHERE id = 1"}, "theirs", ""},
	{"her deletion", "DELETE FROM visits WHERE id = 1", "", []string{his, hisOther}, "ours", "1"},
	{"a dropped column", noNotes, "", []string{hisNote, hisOther, his}, "ours", "1"},
	{"a dropped column, and renumbered", noNotes, renumber, []string{hisNote, hisOther, his}, "ours", "1"},
	{"a column that comes back", noNotes, "", []string{hisNote, hisOther, his}, "theirs", ""},
	{"a dropped table", "DROP TABLE counts", "", []string{his, fordVisit}, "ours", "1"},
	{"a refused column", "ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'a'", "",
		[]string{"ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'b'", hisOther}, "ours", "1"},
	{"a refused column, and one that lands", "ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'a'", "",
		[]string{"ALTER TABLE counts ADD COLUMN sex TEXT", "ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'b'"}, "ours", "2"},
	{"a column that wins", "ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'a'", "",
		[]string{"ALTER TABLE counts ADD COLUMN age TEXT DEFAULT 'b'"}, "theirs", ""},
	{"a refused view", "CREATE VIEW v AS SELECT 1", "", []string{"CREATE VIEW v AS SELECT 2", "CREATE VIEW w AS SELECT 2"}, "ours", "1"},
	{"a deletion beside a locked one", "", "", []string{hisOther, "DELETE FROM visits WHERE id = 2", noTraps}, "ours", "3"},
	{"corrections that come back", "", "",
		[]string{"UPDATE visits SET note = 'dry' WHERE id = 7", "UPDATE visits SET note = 'wet' WHERE id = 7", noTraps}, "ours", "3"},
	{"a locked row, and its child", "", "", []string{"INSERT INTO traps VALUES ('T2')", "UPDATE visits SET trap = 'T2' WHERE id = 1", his}, "ours", "1,2"},
	{"a locked deletion that is accepted", "", "", []string{"UPDATE visits SET note = 'dry' WHERE id = 7", noTraps}, "theirs", ""},
}

func TestStandingsGoByWhatAReviewLeft(t *testing.T) {
	for _, s := range standingStories {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			host := filepath.Join(t.TempDir(), "host")
			ana := apitest.Founder(t, host, "")
			ana.Exec(survey)
			must.Do(ana.DB.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "locked": "traps"}))
			ana.Sync()
			ben := apitest.CloneAs(t, "ben", host, "")
			lands(ana, s.before)
			for i, work := range s.ben {
				ben.Exec(work)
				must.Get(ben.DB.Commit(t.Context(), strconv.Itoa(i+1)))
			}
			ben.SyncWith("origin")
			lands(ana, s.after)
			rule := "theirs"
			if s.before == "" {
				rule = s.take
			}
			decide(ana, s.take, rule)
			ana.WantAnswer("SELECT 'of ' || ifnull(group_concat(message), '') FROM (SELECT message FROM trail_log WHERE standing IS NOT NULL ORDER BY 1)",
				"of "+s.turnedDown)
		})
	}
}

func lands(p apitest.Person, work string) {
	p.Sync()
	if work != "" {
		p.Exec(work)
		p.Sync()
	}
}
