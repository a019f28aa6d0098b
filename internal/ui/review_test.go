package ui

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

const counts = `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT);
	INSERT INTO t VALUES (1, 1, NULL), (2, 2, NULL), (3, 3, NULL), (9007199254740993, 9007199254740995, NULL)`

func TestADecisionIsTakenBackWholeAfterACleanup(t *testing.T) {
	ana := start(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE u (t INTEGER REFERENCES t ON DELETE CASCADE, n COUNTER);
		INSERT INTO t VALUES (1, 0), (2, 0), (3, 0); INSERT INTO u VALUES (1, 5), (2, 5)`)
	ben, _ := ana.share()
	ana.commit("UPDATE t SET n = 1")
	ask[syncResult](ana, "sync", nil)
	ben.commit("DELETE FROM t WHERE id = 1; UPDATE t SET id = 7, n = 2 WHERE id = 3; UPDATE t SET n = 2 WHERE id = 2")
	ask[syncResult](ben, "sync", nil)
	ask[[]waitingWork](ana, "waiting", object{"fetch": true})
	ask[reviewResult](ana, "review", nil)
	ana.refuses("unsettle", object{"seen": ana.now().Version}, "no decision")

	var versions []string
	settleAll := func() {
		for page := ask[clashesPage](ana, "clashes", nil); page.Total > 0; page = ask[clashesPage](ana, "clashes", nil) {
			versions = append(versions, page.Version)
			ana.settle(object{"filter": object{"parts": []object{{"id": page.Clashes[0].ID, "seen": page.Clashes[0].Seen}}}, "take": "theirs"})
		}
	}
	settleAll()
	settled := ana.now().Version
	ana.refuses("unsettle", object{"seen": versions[0]}, "stale")
	for i := len(versions) - 1; i >= 0; i-- {
		must.Get(ana.db.Clean(t.Context()))
		ask[nothing](ana, "unsettle", object{"seen": ana.now().Version})
		equal(t, ana.now().Version, `"`+versions[i]+`"`)
	}
	ana.holds("SELECT group_concat(n) FROM t WHERE id < 3", "1,1")
	settleAll()
	equal(t, ana.now().Version, `"`+settled+`"`)
	ana.exec("UPDATE u SET n = 6")
	ana.refuses("unsettle", object{"seen": ana.now().Version}, "no decision")
	ana.commitSeen("Settle")
	ana.holds("SELECT group_concat(id || ':' || n) FROM t", "2:2,7:2")
}

func TestSafetyFollowsTheWork(t *testing.T) {
	ana := start(t, counts)
	ana.is(tabletrail.SafetyLaptopOnly)
	ana.refuses("connect", object{"remote": "rivers"}, "full path")
	ask[nothing](ana, "connect", object{"remote": t.TempDir() + "-mistyped"})
	ben, host := ana.share()
	ana.refuses("connect", object{"remote": t.TempDir()}, "there is no survey at")
	ana.is(tabletrail.SafetySaved)
	ana.exec("UPDATE t SET n = 10 WHERE id = 1")
	ana.is(tabletrail.SafetyUncommitted)
	ana.refuses("sync", nil, "uncommitted")
	ana.commitSeen("Recount")
	ana.is(tabletrail.SafetyLaptopOnly)
	must.Do(os.Rename(host, host+"-away"))
	ana.refuses("sync", nil, "unreachable")
	ana.is(tabletrail.SafetyLaptopOnly)
	must.Do(os.Rename(host+"-away", host))

	backup := t.TempDir()
	must.Do(os.CopyFS(backup, os.DirFS(host)))
	must.Get(ana.db.Sync(t.Context(), tabletrail.SyncOptions{})) // as from the command line
	ana.is(tabletrail.SafetySaved)

	ben.commit("UPDATE t SET n = 11 WHERE id = 1")
	equal(t, ask[syncResult](ben, "sync", nil), `{"outcome":"in-review","home":true,"carried":0,"rows":{"added":0,"changed":1,"deleted":0},"rest_landed":false,"held":1,"waits_whole":false,"behind":""}`)
	ben.is(tabletrail.SafetyInReview)
	serve(t, ben.db.Dir()).is(tabletrail.SafetyInReview)
	ben.commit("UPDATE t SET n = 12 WHERE id = 2")
	ben.is(tabletrail.SafetyLaptopOnly)

	must.Do(ana.db.Switch(t.Context(), "idea", true))
	ana.commit("DELETE FROM t")
	must.Do(ana.db.Switch(t.Context(), "main", false))
	equal(t, ana.now().Elsewhere, `["idea"]`)

	must.Do(os.RemoveAll(host))
	must.Do(os.CopyFS(host, os.DirFS(backup)))
	ana.refuses("waiting", object{"fetch": true}, "lost")
	ana.refuses("waiting", object{"fetch": true}, "press Recover")
	ana.is(tabletrail.SafetyUnknown)
}

func TestSafetyAfterALinkHasDied(t *testing.T) {
	head := tabletrail.Hash("1")
	landed := tabletrail.SyncReport{Home: true, Commit: head.String(), Outcome: tabletrail.Landed}
	clashed := tabletrail.SyncReport{Home: true, Commit: head.String(), Outcome: tabletrail.InReview}
	earlier := tabletrail.SyncReport{Home: true, Commit: "2", Outcome: tabletrail.Landed}
	for name, c := range map[string]struct {
		unsaved int
		memory  syncMemory
		want    tabletrail.Safety
	}{
		"before the answer":            {1, syncMemory{unanswered: true, saved: earlier}, tabletrail.SafetyUnknown},
		"but a later fetch saw it":     {0, syncMemory{unanswered: true}, tabletrail.SafetySaved},
		"after the answer":             {1, syncMemory{saved: landed}, tabletrail.SafetySaved},
		"after the answer of a review": {1, syncMemory{saved: clashed}, tabletrail.SafetyInReview},
		"and then came another commit": {1, syncMemory{saved: earlier}, tabletrail.SafetyLaptopOnly},
	} {
		status := &tabletrail.Status{Head: head, Clean: true, Shared: true, Upstream: "origin/main", Unsaved: c.unsaved, Ahead: c.unsaved}
		if got := c.memory.safetyOf(status); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestTheDesk(t *testing.T) {
	ana := start(t, counts)
	ben, _ := ana.share()
	ana.commit("UPDATE t SET n = n + 10 WHERE id < 9; DELETE FROM t WHERE id > 9")
	ben.commit("UPDATE t SET n = n + 20")
	ask[syncResult](ana, "sync", nil)
	ask[syncResult](ben, "sync", nil)
	reviews := ask[[]tabletrail.Review](ana, "waiting", object{"fetch": true})
	if len(reviews) != 1 || reviews[0].Author != "Ben" {
		t.Fatalf("waiting: %+v", reviews)
	}
	equal(t, ask[diffSummary](ana, "diff", object{"commit": reviews[0].Head, "since": "origin/main"}).Tables[0].Counts, `{"added":0,"changed":4,"deleted":0,"cells":4}`)
	ask[reviewResult](ana, "review", nil)
	ana.is(tabletrail.SafetyMerging)
	ana.refuses("sync", nil, "a merge is open; finish it or abort it under Review")
	ana.refuses("commit", object{"message": "Too soon", "seen": ana.now().Version}, "conflict rows remain")

	page := ask[clashesPage](ana, "clashes", nil)
	equal(t, page.Facets["kind"], `{"cell":3,"delete":1}`)
	first, whole := page.Clashes[0], page.Clashes[3]
	equal(t, []any{first.Lines, first.OurAuthor, first.TheirAuthor}, `[[{"column":"n","type":"INTEGER","sides":["1","11","21"]}],"Ana","Ben"]`)
	equal(t, []any{whole.Key, whole.Absent, whole.Lines[1].Sides}, `[[{"column":"id","value":"9007199254740993"}],[false,true,false],["9007199254740995",null,"9007199254741015"]]`)

	cells := object{"facets": object{"kind": "cell"}}
	ana.refuses("settle", object{"filter": cells, "take": "theirs", "seen": first.Seen}, "stale") // without a preview
	ana.refuses("settle", object{"take": "value", "value": "5"}, "one cell")
	trial := ask[settlement](ana, "settle", object{"filter": cells, "take": "theirs"})
	equal(t, []any{trial.Settled, trial.ClashesAfter, trial.Preview[0].Rows[0].New}, `[3,1,["1","21",null]]`)
	one := object{"filter": object{"parts": []object{{"id": first.ID, "seen": first.Seen}}}, "take": "value", "value": "many"}
	ana.refuses("settle", one, "many")
	one["value"] = "16"
	ana.settle(one)
	ana.refuses("settle", one, "stale")
	ana.refuses("settle", object{"filter": cells, "take": "theirs", "seen": trial.Seen}, "stale")
	ana.update(set("t", ana.rows("t")[0], "note", nil, "checked"))
	ana.settle(object{"take": "theirs"})
	ana.commitSeen("Settle")
	ask[syncResult](ana, "sync", nil)

	ask[syncResult](ben, "sync", nil)
	equal(t, len(ask[decisionsPage](ben, "decisions", object{"mine": true}).Decisions), "4")
	ben.is(tabletrail.SafetySaved)
	ben.holds("SELECT group_concat(n) || max(note) FROM t", "16,22,23,9007199254741015checked")
	d := ask[decisionsPage](ben, "decisions", object{"mine": true}).Decisions[0]
	equal(t, []any{d.By.Author, d.Take, d.Result, d.Mine}, `["Ana","value","16","theirs"]`)
	ask[nothing](ben, "sign", object{"name": "Cleo"})
	equal(t, ask[decisionsPage](ben, "decisions", object{"mine": true}).Decisions, "[]")
}

func TestEveryKindOfClashIsShownAndSettled(t *testing.T) {
	for kind, scripts := range map[string][2]string{
		"unique":      {"INSERT INTO p VALUES (2, 'x', 1, 9)", "INSERT INTO p VALUES (3, 'x', 1, 9)"},
		"check":       {"UPDATE p SET low = 6", "UPDATE p SET high = 4"},
		"foreign_key": {"DELETE FROM p", "INSERT INTO c VALUES (1, 'new')"},
		"not_null":    {"ALTER TABLE p ALTER COLUMN code SET NOT NULL", "INSERT INTO p VALUES (2, NULL, 1, 9)"},
		"schema":      {"ALTER TABLE p RENAME COLUMN low TO a", "ALTER TABLE p RENAME COLUMN low TO b"},
		"cell":        {"UPDATE c SET note = ''", "UPDATE c SET note = NULL"},
	} {
		for _, take := range []string{"ours", "theirs"} {
			l := start(t, `CREATE TABLE p (id INTEGER PRIMARY KEY, code TEXT UNIQUE, low INTEGER, high INTEGER, CHECK (low < high));
				CREATE TABLE c (p INTEGER REFERENCES p, note TEXT); INSERT INTO p VALUES (1, 'a', 1, 9); INSERT INTO c VALUES (NULL, 'old')`)
			must.Do(l.db.Switch(t.Context(), "other", true))
			l.commit(scripts[1])
			must.Do(l.db.Switch(t.Context(), "main", false))
			l.commit(scripts[0])
			must.Get(l.db.Merge(t.Context(), "", "other"))
			c := ask[clashesPage](l, "clashes", nil).Clashes[0]
			if c.Kind != kind || len(c.Lines) == 0 {
				t.Errorf("%s is shown as %+v", kind, c)
			}
			if left := l.settle(object{"filter": object{"parts": []object{{"id": c.ID, "seen": c.Seen}}}, "take": take}).ClashesAfter; left != 0 {
				t.Errorf("%s: taking %s leaves %d", kind, take, left)
			}
			l.commitSeen("Settle")
		}
	}
}

func TestHistoryFoldsAWideMerge(t *testing.T) {
	l := start(t, counts)
	var branches []string
	for i := range 8 {
		branches = append(branches, fmt.Sprint("laptop", i))
		must.Do(l.db.Switch(t.Context(), branches[i], true))
		l.commit(fmt.Sprintf("INSERT INTO t VALUES (1%d, 0, NULL)", i))
		l.commit(fmt.Sprintf("UPDATE t SET n = 1 WHERE id = 1%d", i))
		must.Do(l.db.Switch(t.Context(), "main", false))
	}
	l.commit("WITH RECURSIVE s(n) AS (SELECT 100 UNION ALL SELECT n + 1 FROM s WHERE n < 169) INSERT INTO t SELECT n, n, NULL FROM s")
	must.Get(l.db.Merge(t.Context(), "", branches...))
	part := ask[mainLinePart](l, "history", nil)
	top := part.Commits[0]
	if len(part.Commits) != 4 || top.Brought != 16 || top.Merged != nil || part.Names["main"] != top.Hash {
		t.Fatalf("the history is %+v", part)
	}
	for pair := range slices.Chunk(ask[[]tabletrail.Commit](l, "merged", object{"commit": top.Hash}), 2) {
		if pair[0].Parents[0] != pair[1].Hash {
			t.Errorf("%q doesn't stand beside its parent", pair[0].Message)
		}
	}
	rest := ask[tableChanges](l, "diff-rows", object{"commit": part.Commits[1].Hash, "table": "t", "skip": diffPage})
	equal(t, []any{len(rest.Rows), rest.Rows[0].New, rest.More}, `[20,["150","150",null],false]`)
	ask[tabletrail.MergeResult](l, "revert", object{"commit": part.Commits[1].Hash})
	l.holds("SELECT count(*) FROM t", "12")
}
