package merge_test

import (
	"strings"
	"testing"

	"tabletrail"
)

const sitesWithChildren = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, bank TEXT);
CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites, label TEXT);
CREATE TABLE plots (site INT REFERENCES sites, plot TEXT, PRIMARY KEY (site, plot));
CREATE TABLE finds (site INT, plot TEXT, species TEXT, PRIMARY KEY (site, plot, species), FOREIGN KEY (site, plot) REFERENCES plots);
INSERT INTO sites VALUES (1, 'weir', 'left')`

const (
	anasFord = "INSERT INTO sites VALUES (2, 'ford', 'left'); "
	bensMill = "INSERT INTO sites VALUES (2, 'mill', 'right'); "
)

// keepBoth gives the row that the first source with a clash in a table added another key.
func (l laptop) keepBoth(table string, key int64) error {
	state, err := l.db.State()
	l.ok(err)
	typed, err := tabletrail.ValueOf(key)
	l.ok(err)
	for c, err := range state.Conflicts(l.Context()) {
		l.ok(err)
		if c.Table != table || c.Kind != "cell" {
			continue
		}
		_, err = l.db.Resolve(l.Context(), tabletrail.ResolveOptions{Take: "both", ID: c.ID, Key: []tabletrail.Value{typed}})
		return err
	}
	l.Fatal("no clash in " + table)
	return nil
}

func (l laptop) wantRefusal(err error, words string) {
	l.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		l.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func TestKeepingBothLeavesEachSampleAtItsOwnSite(t *testing.T) {
	for _, anaWaits := range []bool{false, true} {
		fleet := newFleet(t, sitesWithChildren, "ana", "ben")
		outcome := "landed"
		if anaWaits { // ours is then an earlier branch of the review
			fleet["curator"].ok(fleet["curator"].db.SetRule(t.Context(), "hold", "backlog"))
			fleet["curator"].sync("UPDATE sites SET name = 'dam'", "landed")
			fleet["ana"].exec("UPDATE sites SET name = 'a'")
			fleet["ben"].exec("UPDATE sites SET name = 'b'")
			outcome = "in-review"
		}
		fleet["ana"].sync(anasFord+"INSERT INTO samples VALUES (2, 2, 'ana'), (5, 2, 'ana too')", outcome)
		fleet["ben"].sync(bensMill+"INSERT INTO samples VALUES (2, 2, 'ben'), (6, 2, 'ben too')", "in-review")
		curator := fleet["curator"]
		_, err := curator.db.Review(t.Context(), tabletrail.ReviewOptions{})
		curator.ok(err)
		curator.exec("UPDATE trail_conflicts SET take = 'ours' WHERE row_key = '[1]'")
		curator.wantRefusal(curator.keepBoth("sites", 3), "the row with id = 2 hangs on this row, and clashes too")
		curator.ok(curator.keepBoth("samples", 3))
		curator.ok(curator.keepBoth("sites", 3))
		curator.finish()
		curator.want("SELECT label, name FROM samples JOIN sites ON sites.id = site ORDER BY 1", "ana,ford / ana too,ford / ben,mill / ben too,mill")
	}
}

func TestKeepingBothFollowsTheAnswerAboutAChild(t *testing.T) {
	for take, want := range map[string]string{"ours": "ana,ford", "theirs": "ben,mill"} {
		fleet := newFleet(t, sitesWithChildren, "ana", "ben")
		fleet["ana"].sync(anasFord+"INSERT INTO samples VALUES (2, 2, 'ana')", "landed")
		fleet["ben"].sync(bensMill+"INSERT INTO samples VALUES (2, 2, 'ben')", "in-review")
		curator := fleet["curator"].review(3)
		curator.exec("UPDATE trail_conflicts_samples SET take = '" + take + "'")
		curator.ok(curator.keepBoth("sites", 3))
		curator.want("SELECT label, name FROM samples JOIN sites ON sites.id = site", want)
	}
}

func TestKeepingBothRefusesAChildThatIsEqualOnBothSides(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben")
	fleet["ana"].sync(anasFord+"INSERT INTO samples VALUES (2, 2, 'S')", "landed")
	fleet["ben"].sync(bensMill+"INSERT INTO samples VALUES (2, 2, 'S')", "in-review")
	curator := fleet["curator"].review(2)
	curator.wantRefusal(curator.keepBoth("sites", 3), "it isn't clear whose that is")
}

func TestKeepingBothRefusesARowThatIsPartlyDecided(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben")
	fleet["ana"].sync(anasFord, "landed")
	fleet["ben"].sync(bensMill, "in-review")
	curator := fleet["curator"].review(2)
	curator.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'name'")
	curator.wantRefusal(curator.keepBoth("sites", 3), "have been decided as if it were one row")
}

func TestKeepingBothRefusesAKeyThatAnAnswerMayBringBack(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben", "caz")
	fleet["ana"].sync(anasFord+"DELETE FROM sites WHERE id = 1", "landed")
	fleet["ben"].sync(bensMill, "in-review")
	fleet["caz"].sync("UPDATE sites SET name = 'dam'", "in-review")
	curator := fleet["curator"].review(3)
	curator.wantRefusal(curator.keepBoth("sites", 1), "which an answer may bring back")
	curator.ok(curator.keepBoth("sites", 3))
	curator.exec("UPDATE trail_conflicts SET take = 'theirs'").want("SELECT id, name FROM sites", "1,dam / 2,ford / 3,mill")
}

func TestKeepingBothMovesGrandchildrenUnderCompositeKeys(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben")
	fleet["ana"].sync(anasFord+"INSERT INTO plots VALUES (2, 'A'); INSERT INTO finds VALUES (2, 'A', 'mayfly')", "landed")
	fleet["ben"].sync(bensMill+"INSERT INTO plots VALUES (2, 'B'); INSERT INTO finds VALUES (2, 'B', 'midge')", "in-review")
	curator := fleet["curator"].review(2)
	curator.ok(curator.keepBoth("sites", 3))
	curator.finish()
	curator.want("SELECT * FROM finds", "2,A,mayfly / 3,B,midge")
}

func TestKeepingBothFollowsOurNewNames(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben")
	fleet["ana"].sync(anasFord+`ALTER TABLE sites RENAME name TO title; ALTER TABLE sites DROP bank;
		ALTER TABLE sites RENAME TO places; ALTER TABLE samples RENAME TO jars`, "landed")
	fleet["ben"].sync("INSERT INTO sites VALUES (2, 'mill', NULL); INSERT INTO samples VALUES (2, 2, 'ben')", "in-review")
	curator := fleet["curator"].review(1)
	curator.ok(curator.keepBoth("places", 3))
	curator.want("SELECT label, title FROM jars JOIN places ON places.id = site", "ben,mill")
	curator.want("SELECT * FROM places", "1,weir / 2,ford / 3,mill")
}

func TestKeepingBothPartsTheChildrenThatHaveTheirParentInTheirKey(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren+"; ALTER TABLE finds ADD n COUNTER", "ana", "ben")
	const plot = "INSERT INTO plots VALUES (2, 'A'); INSERT INTO finds VALUES "
	fleet["ana"].sync(anasFord+plot+"(2, 'A', 'mayfly', 4)", "landed")
	fleet["ben"].sync(bensMill+plot+"(2, 'A', 'mayfly', 7), (2, 'A', 'midge', 1)", "in-review")
	curator := fleet["curator"].review(3)
	curator.exec("UPDATE trail_conflicts SET take = 'both', value = '[3]' WHERE column_name = 'name'")
	curator.finish()
	curator.want("SELECT * FROM finds", "2,A,mayfly,4 / 3,A,mayfly,7 / 3,A,midge,1")
}

func TestKeepingBothTellsTheAuthorOfTheNewKey(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben")
	fleet["ana"].sync(anasFord, "landed")
	fleet["ben"].sync(bensMill, "in-review")
	curator := fleet["curator"].review(2)
	curator.ok(curator.keepBoth("sites", 6))
	curator.finish()
	report, err := fleet["ben"].db.Sync(t.Context(), tabletrail.SyncOptions{})
	curator.ok(err)
	if told := strings.Join(report.Notes, "\n"); !strings.Contains(told, `kept both rows; yours is {"id":6,"name":"mill"`) {
		t.Errorf("Ben was told %q", told)
	}
}

func TestWorkOnARowThatWasKeptUnderAnotherKeyDoesNotReachOurs(t *testing.T) {
	for _, work := range []string{"UPDATE sites SET name = 'old mill' WHERE id = 2", "INSERT INTO samples VALUES (1, 2, 'ben')"} {
		fleet := newFleet(t, sitesWithChildren, "ana", "ben")
		fleet["curator"].ok(fleet["curator"].db.SetRule(t.Context(), "hold", "backlog"))
		fleet["curator"].sync("UPDATE sites SET bank = NULL", "landed")
		fleet["ana"].sync(anasFord, "landed")
		fleet["ben"].sync(bensMill, "in-review")
		curator := fleet["curator"].review(2)
		curator.ok(curator.keepBoth("sites", 3))
		curator.finish()
		fleet["ben"].sync(work, "in-review")
	}
}
