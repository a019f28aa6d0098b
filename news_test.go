package tabletrail_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
)

// heldAtHome returns a curator, and Ben, who has synced three commits: one lands, one clashes, and one changes a locked table.
func heldAtHome(t *testing.T) (ana, ben person) {
	host := filepath.Join(t.TempDir(), "host")
	ana = founder(t, host, "")
	ana.exec("CREATE TABLE species (name TEXT PRIMARY KEY)")
	check(ana.db.SetRules(t.Context(), map[string]string{"curators": "ana@example.org", "locked": "species"}))
	ana.sync()
	ben = cloneAs(t, "ben", host, "")
	ana.exec("UPDATE t SET note = 'ana' WHERE k = 'a'")
	ana.sync()
	for _, work := range [][2]string{
		{"lands", "UPDATE t SET note = 'ben' WHERE k = 'b'"},
		{"clashes", "UPDATE t SET note = 'ben', n = n + 1 WHERE k = 'a'"},
		{"locked", "INSERT INTO species VALUES ('dodo')"},
	} {
		ben.exec(work[1])
		must(ben.db.Commit(t.Context(), work[0]))
	}
	ben.syncWith("origin")
	return ana, ben
}

// decide answers the clash and the rule for one side each.
func (p person) decide(clash, rule string) {
	for name := range must(p.db.Fetch(p.Context(), "")) {
		if strings.HasPrefix(name, "review/") {
			must(p.db.Review(p.Context(), tabletrail.ReviewOptions{Branches: []string{name}}))
		}
	}
	p.exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s' WHERE kind = 'rule'", rule))
	p.exec(fmt.Sprintf("UPDATE trail_conflicts SET take = '%s'", clash))
	p.sync()
}

func (p person) wantNews(want string) []tabletrail.News {
	p.Helper()
	news := must(must(p.db.State()).News())
	var kinds []string
	for _, item := range news {
		kinds = append(kinds, string(item.Kind))
	}
	if got := strings.Join(kinds, " "); got != want || must(p.db.Status(p.Context())).News != len(news) {
		p.Fatalf("%s has the news %q, want %q", p.db.Author, got, want)
	}
	return news
}

func TestNewsStaysUntilItIsReadAndFollowsAChangeOfAddress(t *testing.T) {
	ana, ben := heldAtHome(t)
	ben.db.Author = "ben <ben@new.example.org>"
	if own := must(ben.db.Status(t.Context())).OwnHeld; own != 2 {
		t.Errorf("%d held rows are his own, want 2", own)
	}
	ana.decide("ours", "ours")
	if first, again := ben.syncWith("origin"), ben.syncWith("origin"); first.Decided != 2 || again.Decided != 0 {
		t.Errorf("%d decisions arrived, and then %d", first.Decided, again.Decided)
	}
	news := ben.wantNews("decided rejected")
	check(ben.db.MarkRead(news[0].ID))
	ben.commit("INSERT INTO t (k) VALUES ('later')")
	must(ben.db.Pull(t.Context(), "", ""))
	ben.wantNews("rejected")
}

func TestNewsWaitsForItsOwnerOnASharedLaptop(t *testing.T) {
	ana, ben := heldAtHome(t)
	ana.decide("theirs", "theirs")
	own := ben.db.Author
	ben.db.Author = "bea <bea@example.org>"
	must(ben.db.Pull(t.Context(), "", ""))
	ben.wantNews("")
	ben.db.Author = own
	if news := must(must(ben.db.State()).News()); tabletrail.DecisionsIn(news) != 2 || len(news) != 2 {
		t.Errorf("%+v, want an acceptance and a decision", news)
	}
}

func TestAPullThatClashesKeepsItsNews(t *testing.T) {
	ana, ben := heldAtHome(t)
	ana.decide("ours", "ours")
	ana.exec("UPDATE t SET note = 'ana' WHERE k = 'c'")
	ana.sync()
	ben.commit("UPDATE t SET note = 'ben' WHERE k = 'c'")
	must(ben.db.Pull(t.Context(), "", ""))
	ben.commit("UPDATE trail_conflicts SET take = 'ours'")
	ben.wantNews("decided rejected")
}

func TestASyncThatLeavesOnlyAMergeWaitingKeepsItsNews(t *testing.T) {
	ana, ben := heldAtHome(t)
	check(ben.db.Switch(t.Context(), "side", true))
	ben.commit("UPDATE t SET note = 'ben' WHERE k = 'c'")
	check(ben.db.Switch(t.Context(), "main", false))
	ben.commit("UPDATE t SET note = 'first' WHERE k = 'c'")
	ben.syncWith("origin")
	must(ben.db.Merge(t.Context(), "Merge", "side"))
	ben.commit("UPDATE trail_conflicts SET take = 'theirs'")
	ana.decide("ours", "ours")
	ana.exec("UPDATE t SET note = 'ana' WHERE k = 'c'")
	ana.sync()
	if report := ben.syncWith("origin"); !report.WaitsWhole || string(must(ben.db.Status(t.Context())).Head) != report.Head {
		t.Fatalf("his laptop has not gone on without the merge: %+v", report)
	}
	ben.wantNews("decided rejected")
}

// wantStandings compares the marks on Ben's commits, and on the past of two cells of the row that clashed.
func (p person) wantStandings(log, note, count string) {
	p.Helper()
	state := must(p.db.State())
	var marks []string
	for entry, err := range state.History(p.Context(), tabletrail.HistoryOptions{Author: "ben", WithoutSyncs: true}) {
		check(err)
		marks = append(marks, entry.Message+":"+string(entry.Standing))
	}
	got := []string{strings.Join(marks, " ")}
	table := must(state.Working().Table("t"))
	row := must(table.RowByKey(`["a"]`))
	for column := 1; column <= 2; column++ {
		marks = nil
		for _, e := range must(state.CellLog(p.Context(), table, row, column)) {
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
	ben.wantStandings("locked:waits clashes:waits lands:", "ana: ben:waits first:", "10: 11:waits")
	const marked = "SELECT group_concat(message || ':' || standing, ' ') FROM trail_log"
	ben.wantAnswer(marked, "locked:waits clashes:waits")
	ben.wantAnswer("SELECT note FROM trail_history_t WHERE commit_standing = 'waits'", "ben")
	ana.decide("ours", "theirs")
	ana.wantAnswer(marked, "clashes:turned-down")
	ana.wantAnswer("SELECT note FROM trail_history_t WHERE k = 'a' AND commit_standing = 'turned-down'", "ben")
	ana.wantStandings("locked: clashes:turned-down lands:", "ana: ben:turned-down ana: first:", "11: 10:")

	ana, _ = heldAtHome(t)
	ana.decide("theirs", "ours")
	ana.wantStandings("locked:turned-down clashes: lands:", "ben: ana: first:", "11: 10:")

	ana, _ = heldAtHome(t)
	ana.sync()
	branch := must(ana.db.Waiting(tabletrail.ReviewOptions{}))[0].Branch
	must(ana.db.Reject(t.Context(), tabletrail.ReviewOptions{Branches: []string{branch}}, "No"))
	ana.sync()
	ana.wantStandings("locked:turned-down clashes:turned-down lands:", "ana: ben:turned-down first:", "10: 11:turned-down")
}
