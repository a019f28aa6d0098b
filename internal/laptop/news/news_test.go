package news_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// heldAtHome returns a curator, and Ben, who has synced three commits: one lands, one clashes, and one changes a locked table.
func heldAtHome(t *testing.T) (ana, ben apitest.Person) {
	host := filepath.Join(t.TempDir(), "host")
	ana = apitest.Founder(t, host, "")
	ana.Exec("CREATE TABLE species (name TEXT PRIMARY KEY)")
	must.Do(ana.DB.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "locked": "species"}))
	ana.Sync()
	ben = apitest.CloneAs(t, "ben", host, "")
	ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.Sync()
	for _, work := range [][2]string{
		{"lands", "UPDATE t SET note = 'ben' WHERE k = 'b'"},
		{"clashes", "UPDATE t SET note = 'ben', n = n + 1 WHERE k = 'a'"},
		{"locked", "INSERT INTO species VALUES ('dodo')"},
	} {
		ben.Exec(work[1])
		must.Get(ben.DB.Commit(t.Context(), work[0]))
	}
	ben.SyncWith("origin")
	return ana, ben
}

// decide answers the clash and the rule for one side each.
func decide(p apitest.Person, clash, rule string) {
	for name := range must.Get(p.DB.Fetch(p.Context(), "")) {
		if strings.HasPrefix(name, "review/") {
			must.Get(p.DB.Review(p.Context(), tabletrail.ReviewOptions{Branches: []string{name}}))
		}
	}
	p.Exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s' WHERE kind = 'rule'", rule))
	p.Exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s'", clash))
	p.Sync()
}

func wantNews(p apitest.Person, want string) []tabletrail.News {
	p.Helper()
	news := must.Get(must.Get(p.DB.State()).News())
	var kinds []string
	for _, item := range news {
		kinds = append(kinds, string(item.Kind))
	}
	if got := strings.Join(kinds, " "); got != want || must.Get(p.DB.Status(p.Context())).News != len(news) {
		p.Fatalf("%s has the news %q, want %q", p.DB.Author, got, want)
	}
	return news
}

func TestNewsStaysUntilItIsReadAndFollowsAChangeOfAddress(t *testing.T) {
	ana, ben := heldAtHome(t)
	ben.DB.Author = "ben <ben@new.example.org>"
	if own := must.Get(ben.DB.Status(t.Context())).OwnHeld; own != 2 {
		t.Errorf("%d held rows are his own, want 2", own)
	}
	decide(ana, "ours", "ours")
	if first, again := ben.SyncWith("origin"), ben.SyncWith("origin"); first.Decided != 2 || again.Decided != 0 {
		t.Errorf("%d decisions arrived, and then %d", first.Decided, again.Decided)
	}
	news := wantNews(ben, "decided rejected")
	must.Do(ben.DB.MarkRead(news[0].ID))
	ben.Commit("INSERT INTO t (k) VALUES ('later')")
	must.Get(ben.DB.Pull(t.Context(), "", ""))
	wantNews(ben, "rejected")
}

func TestNewsWaitsForItsOwnerOnASharedLaptop(t *testing.T) {
	ana, ben := heldAtHome(t)
	decide(ana, "theirs", "theirs")
	own := ben.DB.Author
	ben.DB.Author = "bea <bea@example.org>"
	must.Get(ben.DB.Pull(t.Context(), "", ""))
	wantNews(ben, "")
	ben.DB.Author = own
	if news := must.Get(must.Get(ben.DB.State()).News()); tabletrail.DecisionsIn(news) != 2 || len(news) != 2 {
		t.Errorf("%+v, want an acceptance and a decision", news)
	}
}

func TestAPullThatClashesKeepsItsNews(t *testing.T) {
	ana, ben := heldAtHome(t)
	decide(ana, "ours", "ours")
	ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'c'")
	ana.Sync()
	ben.Commit("UPDATE t SET note = 'ben' WHERE k = 'c'")
	must.Get(ben.DB.Pull(t.Context(), "", ""))
	ben.Commit("UPDATE trail_conflicts SET take = 'ours'")
	wantNews(ben, "decided rejected")
}

func TestASyncThatLeavesOnlyAMergeWaitingKeepsItsNews(t *testing.T) {
	ana, ben := heldAtHome(t)
	must.Do(ben.DB.Switch(t.Context(), "side", true))
	ben.Commit("UPDATE t SET note = 'ben' WHERE k = 'c'")
	must.Do(ben.DB.Switch(t.Context(), "main", false))
	ben.Commit("UPDATE t SET note = 'first' WHERE k = 'c'")
	ben.SyncWith("origin")
	must.Get(ben.DB.Merge(t.Context(), "Merge", "side"))
	ben.Commit("UPDATE trail_conflicts SET take = 'theirs'")
	decide(ana, "ours", "ours")
	ana.Exec("UPDATE t SET note = 'ana' WHERE k = 'c'")
	ana.Sync()
	if report := ben.SyncWith("origin"); !report.WaitsWhole || string(must.Get(ben.DB.Status(t.Context())).Head) != report.Head {
		t.Fatalf("his laptop has not gone on without the merge: %+v", report)
	}
	wantNews(ben, "decided rejected")
}

// wantStandings compares the marks on Ben's commits, and on the past of two cells of the row that clashed.
func wantStandings(p apitest.Person, log, note, count string) {
	p.Helper()
	state := must.Get(p.DB.State())
	var marks []string
	for entry, err := range state.History(p.Context(), tabletrail.HistoryOptions{Author: "ben", WithoutSyncs: true}) {
		must.Do(err)
		marks = append(marks, entry.Message+":"+string(entry.Standing))
	}
	got := []string{strings.Join(marks, " ")}
	table := must.Get(state.Working().Table("t"))
	row := must.Get(table.RowByKey(`["a"]`))
	for column := 1; column <= 2; column++ {
		marks = nil
		for _, e := range must.Get(state.CellLog(p.Context(), table, row, column)) {
			marks = append(marks, e.Value.Text()+":"+string(e.Standing))
		}
		got = append(got, strings.Join(marks, " "))
	}
	if want := []string{log, note, count}; fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
		p.Errorf("got %q, want %q", got, want)
	}
}

func TestHistorySaysWhatBecameOfWork(t *testing.T) {
	ana, ben := heldAtHome(t)
	wantStandings(ben, "locked:waits clashes:waits lands:", "ana: ben:waits first:", "10: 11:waits")
	const marked = "SELECT group_concat(message || ':' || standing, ' ') FROM trail_log"
	ben.WantAnswer(marked, "locked:waits clashes:waits")
	ben.WantAnswer("SELECT note FROM trail_history_t WHERE commit_standing = 'waits'", "ben")
	decide(ana, "ours", "theirs")
	ana.WantAnswer(marked, "clashes:turned-down")
	ana.WantAnswer("SELECT note FROM trail_history_t WHERE k = 'a' AND commit_standing = 'turned-down'", "ben")
	wantStandings(ana, "locked: clashes:turned-down lands:", "ana: ben:turned-down ana: first:", "11: 10:")

	ana, _ = heldAtHome(t)
	decide(ana, "theirs", "ours")
	wantStandings(ana, "locked:turned-down clashes: lands:", "ben: ana: first:", "11: 10:")

	ana, _ = heldAtHome(t)
	ana.Sync()
	branch := must.Get(ana.DB.Waiting(tabletrail.ReviewOptions{}))[0].Branch
	must.Get(ana.DB.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))
	ana.Sync()
	wantStandings(ana, "locked:turned-down clashes:turned-down lands:", "ana: ben:turned-down first:", "10: 11:turned-down")
}
