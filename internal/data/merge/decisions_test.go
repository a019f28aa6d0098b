package merge_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// newFleet returns a laptop for each name, and one for a curator, who have all seen what the SQL made.
func newFleet(t *testing.T, sql string, names ...string) map[string]laptop {
	t.Setenv("TABLETRAIL_AUTHOR", "")
	host := t.TempDir()
	dir := t.TempDir()
	db, err := tabletrail.Init(t.Context(), filepath.Join(dir, "curator"))
	fleet := map[string]laptop{"curator": newLaptop(t, "curator", db, err)}
	fleet["curator"].ok(db.AddRemote(t.Context(), repo.Origin, host, ""))
	fleet["curator"].sync(sql, "landed")
	for _, name := range names {
		db, err := tabletrail.Clone(t.Context(), host, filepath.Join(dir, name), tabletrail.CloneOptions{})
		fleet[name] = newLaptop(t, name, db, err)
	}
	return fleet
}

// decide takes a side throughout, and checks the rows that are reported as deleted and as brought back.
func (l laptop) decide(take, want string) laptop {
	l.Helper()
	before := l.dump()
	for _, dry := range []bool{true, false} {
		if l.dump() != before {
			l.Fatal("a dry run changed the tables")
		}
		result, err := l.db.Resolve(l.Context(), tabletrail.ResolveOptions{Take: take, DryRun: dry})
		l.ok(err)
		if got := fmt.Sprintf("%s %s", result.Deleted, result.Revived); got != want {
			l.Fatalf("reported %s, want %s", got, want)
		}
	}
	return l
}

func (l laptop) finish() {
	l.Helper()
	_, err := l.db.Commit(l.Context(), "review")
	l.ok(err)
	l.sync("", "landed")
}

func wantTold(t *testing.T, fleet map[string]laptop, lines map[string]string) {
	t.Helper()
	for name, want := range lines {
		if told := strings.ReplaceAll(fleet[name].sync("", "nothing-to-save"), "decided: ", ""); told != want {
			t.Errorf("%s was told\n%.500s\nwant\n%s", name, told, want)
		}
	}
}

const sitesAndSamples = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
	CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites);
	CREATE TABLE jars (id INTEGER PRIMARY KEY, sample INT REFERENCES samples)`

func TestAuthorsAreToldOfRowsThatADecisionTookAlong(t *testing.T) {
	fleet := newFleet(t, sitesAndSamples, "ana", "ben", "caz")
	fleet["ana"].sync("INSERT INTO samples VALUES (7, 1)", "landed")
	fleet["ben"].sync("", "nothing-to-save")
	fleet["ben"].sync("INSERT INTO jars VALUES (70, 7)", "landed")
	fleet["caz"].sync("DELETE FROM sites", "in-review")
	fleet["curator"].review(1).decide("theirs", "[{jars [70]} {samples [7]}] []").finish()
	wantTold(t, fleet, map[string]string{"ana": "samples [7]: curator deleted the row", "ben": "jars [70]: curator deleted the row"})
}

func TestWhoeverDeletedARowIsToldThatItIsBack(t *testing.T) {
	fleet := newFleet(t, sitesAndSamples, "ana", "ben")
	fleet["ana"].sync("DELETE FROM sites", "landed")
	fleet["ben"].sync("UPDATE sites SET name = 'Weir'", "in-review")
	fleet["curator"].review(1).decide("theirs", "[] [{sites [1]}]").finish()
	wantTold(t, fleet, map[string]string{"ana": "sites [1]: curator brought back the row", "ben": "sites [1]: curator brought back the row"})
}

func TestANewRowThatWasTakenForAnOldOneDoesNotGoUnannounced(t *testing.T) {
	fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'heron', 2)", "ana", "ben")
	fleet["ana"].sync("UPDATE t SET n = 3", "landed")
	fleet["ben"].sync("DELETE FROM t; INSERT INTO t VALUES (2, 'heron', 2)", "in-review")
	fleet["curator"].review(1).decide("both", "[] [{t [2]}]")
	fleet["curator"].ok(fleet["curator"].db.AbortMerge(t.Context()))
	fleet["curator"].review(1).decide("ours", "[{t [2]}] []").finish()
	wantTold(t, fleet, map[string]string{"ben": `t [1]: curator chose {"id":1,"name":"heron","n":3}; yours was {"id":2,"name":"heron","n":2}`})
}

func TestEveryoneWhoEditedADeletedRowIsTold(t *testing.T) {
	fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0)", "ana", "ben", "caz")
	fleet["ana"].sync("UPDATE t SET n = n + 1", "landed")
	fleet["ben"].sync("UPDATE t SET n = n + 1", "landed")
	fleet["caz"].sync("DELETE FROM t", "in-review")
	fleet["curator"].review(1).decide("theirs", "[{t [1]}] []").finish()
	const deleted = "t [1]: curator deleted the row"
	wantTold(t, fleet, map[string]string{"ana": deleted, "ben": deleted, "caz": deleted + ", as you had"})
}

func TestATableThatIsTakenWholeNamesTheCountsThatItLoses(t *testing.T) {
	fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)", "ana", "ben", "caz", "dev")
	fleet["ana"].sync("UPDATE t SET n = n + 3 WHERE id = 2", "landed")
	fleet["ben"].sync("INSERT INTO t VALUES (3, 'weir', 1)", "landed")
	fleet["dev"].sync("", "nothing-to-save")
	fleet["dev"].sync("INSERT INTO t VALUES (4, 'fen', 1)", "landed")
	fleet["caz"].sync("ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (site)", "in-review")
	fleet["curator"].review(1).decide("theirs", "[{t [3]} {t [4]}] []").finish()
	wantTold(t, fleet, map[string]string{"ana": "t [2] n: curator chose 20; yours was 23", "ben": "t [3]: curator deleted the row"})
}

func TestThreeLaptopsOnOneCellHearWhatWonInTheEnd(t *testing.T) {
	fleet := clashingFleet(t)
	fleet["caz"].sync("UPDATE t SET n = 15 WHERE id = 1", "in-review")
	curator := fleet["curator"]
	for _, waiting := range curator.waiting(2) {
		curator.review(1, waiting.Branch).decide("theirs", "[] []").finish()
	}
	fleet["ben"].ok(fleet["ben"].repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Config["user.email"] = "ben@example.org"
		return nil
	}))
	wantTold(t, fleet, map[string]string{
		"ana": "t [1] n: curator chose 15; yours was 12",
		"ben": "t [1] n: curator chose 15; yours was 14",
		"caz": "t [1] n: curator kept yours, 15",
	})
}

func TestAnEditAfterTheDecisionIsWhatWon(t *testing.T) {
	fleet := clashingFleet(t)
	fleet["curator"].review(1).sync("UPDATE trail_conflicts SET take = 'theirs'; UPDATE t SET n = 13 WHERE id = 1", "landed")
	wantTold(t, fleet, map[string]string{"ana": "t [1] n: curator chose 13; yours was 12", "ben": "t [1] n: curator chose 13; yours was 14"})
}

func TestOursLeavesOutARowThatTheCuratorDeleted(t *testing.T) {
	curator := clashingFleet(t)["curator"].review(1)
	curator.exec("DELETE FROM t WHERE id = 1")
	curator.decide("ours", "[] []").want("SELECT * FROM t WHERE id = 1", "")
}

func TestAClashOfPhotosIsToldInOneShortLine(t *testing.T) {
	long.Only(t)
	fleet := newFleet(t, "CREATE TABLE p (id INTEGER PRIMARY KEY, photo BLOB); INSERT INTO p VALUES (1, zeroblob(9000000)), (2, NULL)", "ana", "ben")
	fleet["ana"].sync("UPDATE p SET photo = zeroblob(iif(id = 1, 9000001, 1000))", "landed")
	fleet["ben"].sync("DELETE FROM p WHERE id = 1; UPDATE p SET photo = CAST(zeroblob(1000) || x'01' AS BLOB)", "in-review")
	fleet["curator"].review(2).decide("ours", "[] []").finish()
	wantTold(t, fleet, map[string]string{
		"ben": "p [1]: curator brought back the row\np [2] photo: curator chose '(a blob of 1000 bytes)'; yours was '(a blob of 1001 bytes)'",
	})
}

func TestEveryoneWhoseAdditionIsOverruledIsToldOnce(t *testing.T) {
	for take, told := range map[string]map[string]string{
		"theirs": {"ana": "t [1] n: curator chose 9; yours was 30", "caz": "t [1] n: curator chose 9; yours was 31", "ben": "t [1] n: curator kept yours, 9"},
		"ours":   {"ana": "", "caz": "t [1] n: curator kept yours, 31", "ben": "t [1] n: curator chose 31; yours was 9"},
	} {
		fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)", "ana", "ben", "caz")
		fleet["ana"].sync("UPDATE t SET n = n + 20", "landed")
		fleet["caz"].sync("", "nothing-to-save")
		fleet["caz"].sync("UPDATE t SET n = n + 1", "landed")
		fleet["ben"].sync("UPDATE t SET n = 9", "in-review")
		fleet["curator"].review(1).decide(take, "[] []").finish()
		wantTold(t, fleet, told)
	}
}

func TestAnEqualChangeThatLostIsNotCalledKept(t *testing.T) {
	for _, column := range []string{"COUNTER CHECK (n >= 0)", "INTEGER"} {
		fleet := newFleet(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n "+column+"); INSERT INTO t VALUES (1, 10)", "ana", "ben")
		fleet["ana"].sync("UPDATE t SET n = n - 6", "landed")
		fleet["ben"].sync("UPDATE t SET n = n - 6", "in-review")
		fleet["curator"].review(1).decide("theirs", "[] []").finish()
		wantTold(t, fleet, map[string]string{
			"ana": "t [1] n: curator took the other side's change and not yours, though each came to 4",
			"ben": "t [1] n: curator kept yours, 4",
		})
	}
}
