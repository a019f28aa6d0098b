package merge_test

import (
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
)

const (
	samplesBySite = "SELECT sites.id, name, bank, label FROM sites LEFT JOIN samples ON site = sites.id WHERE name != 'weir' ORDER BY label"
	asOneSite     = "2,mill,right,ana / 2,mill,right,ben"
)

func asTwoSites(key int64) string { return fmt.Sprintf("2,ford,left,ana / %d,mill,right,ben", key) }

// fleetWithOneKeyTwice returns laptops of which Ines and Tom each have a review open, of two sites under one key.
func fleetWithOneKeyTwice(t *testing.T) map[string]laptop {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben", "caz", "ines", "tom")
	fleet["ana"].sync(anasFord+"INSERT INTO samples VALUES (1, 2, 'ana')", "landed")
	fleet["ben"].sync(bensMill+"INSERT INTO samples VALUES (2, 2, 'ben')", "in-review")
	for _, name := range []string{"ines", "tom"} {
		fleet[name].sync("", "nothing-to-save")
		fleet[name].review(2)
	}
	return fleet
}

func (l laptop) commitReview() laptop {
	l.Helper()
	_, err := l.db.Commit(l.Context(), "review")
	l.ok(err)
	return l
}

// settleTangle reviews what waits, which must be one tangle. No two sites may then have one ID.
func (l laptop) settleTangle(take, want string) {
	l.Helper()
	l.sync("", "nothing-to-save")
	l.review(1).want("SELECT kind FROM trail_conflicts", "tangle")
	l.exec("UPDATE trail_conflicts SET take = '" + take + "'")
	l.finish()
	l.want(samplesBySite, want)
	sites, err := l.view().Data.Table("sites")
	l.ok(err)
	var ids []table.RowID
	for rows := sites.Rows.Cursor(); rows.Next(); {
		id := table.IDOf(rows.Key(), rows.Value())
		if slices.ContainsFunc(ids, id.Is) {
			l.Fatalf("two sites have the ID %s", id)
		}
		ids = append(ids, id)
	}
}

func TestKeepingBothAgainstMakingOneIsATangle(t *testing.T) {
	for _, key := range []int64{0, 3} {
		for _, order := range [][2]string{{"ines", "tom"}, {"tom", "ines"}} {
			for winner, take := range []string{"ours", "theirs"} {
				t.Run(fmt.Sprint(key, order, take), func(t *testing.T) {
					long.Sample(t)
					fleet := fleetWithOneKeyTwice(t)
					fleet["ines"].ok(fleet["ines"].keepBoth("sites", key))
					fleet["tom"].exec("UPDATE trail_conflicts SET take = 'theirs'")
					fleet[order[0]].finish()
					fleet[order[1]].commitReview().sync("", "in-review")
					fleet["curator"].settleTangle(take, map[string]string{"ines": asTwoSites(key), "tom": asOneSite}[order[winner]])
				})
			}
		}
	}
}

// Caz works on the first curator's version, which the second one's then replaces.
func TestWorkOnRowsThatWerePartedOrJoinedSinceIsATangle(t *testing.T) {
	const edit = "UPDATE sites SET bank = 'high' WHERE name = 'mill'"
	const child = "INSERT INTO samples VALUES (3, (SELECT id FROM sites WHERE name = 'mill'), 'caz')"
	for _, story := range []struct{ first, second, work, ours, theirs string }{
		{"tom", "ines", edit, asTwoSites(3), "2,mill,high,ana / 2,mill,high,ben"},
		{"tom", "ines", child, asTwoSites(3), asOneSite + " / 2,mill,right,caz"},
		{"ines", "tom", edit, asOneSite, "2,ford,left,ana / 3,mill,high,ben"},
		{"ines", "tom", child, asOneSite, asTwoSites(3) + " / 3,mill,right,caz"},
	} {
		for take, want := range map[string]string{"ours": story.ours, "theirs": story.theirs} {
			t.Run(fmt.Sprintln(story.first, story.work, take), func(t *testing.T) {
				long.Sample(t)
				fleet := fleetWithOneKeyTwice(t)
				fleet["ines"].ok(fleet["ines"].keepBoth("sites", 3))
				fleet["tom"].exec("UPDATE trail_conflicts SET take = 'theirs'")
				fleet[story.first].finish()
				fleet["caz"].sync("", "nothing-to-save")
				fleet[story.second].commitReview().sync("", "in-review")
				fleet["curator"].settleTangle("theirs", story.ours)
				fleet["caz"].sync(story.work, "in-review")
				fleet["curator"].settleTangle(take, want)
			})
		}
	}
}

func TestKeepingBothClashesNeitherWithTheSameAnswerNorWithWorkOnOurRow(t *testing.T) {
	fleet := fleetWithOneKeyTwice(t)
	fleet["caz"].sync("", "nothing-to-save")
	fleet["ana"].sync("INSERT INTO plots VALUES (2, 'north')", "landed")
	for _, name := range []string{"ines", "tom"} {
		fleet[name].ok(fleet[name].keepBoth("sites", 3))
		fleet[name].finish()
	}
	fleet["caz"].sync("UPDATE sites SET bank = 'high' WHERE id = 2; INSERT INTO samples VALUES (3, 2, 'caz')", "landed")
	fleet["caz"].want(samplesBySite, "2,ford,high,ana / 3,mill,right,ben / 2,ford,high,caz")
}

func TestWorkOnARowThatWasPartedDoesNotReachThePartThatIsLeft(t *testing.T) {
	for _, work := range []string{"UPDATE sites SET bank = 'high' WHERE name = 'mill'", "INSERT INTO samples VALUES (3, 2, 'caz')"} {
		fleet := fleetWithOneKeyTwice(t)
		fleet["ines"].ok(fleet["ines"].keepBoth("sites", 3))
		fleet["tom"].exec("UPDATE trail_conflicts SET take = iif(column_name = 'name', 'theirs', 'ours')")
		fleet["tom"].finish()
		fleet["caz"].sync("", "nothing-to-save")
		fleet["ines"].commitReview().sync("", "in-review")
		fleet["curator"].settleTangle("theirs", asTwoSites(3))
		fleet["curator"].sync("DELETE FROM samples WHERE site = 3; DELETE FROM sites WHERE id = 3", "landed")
		fleet["caz"].sync(work, "in-review")
		fleet["curator"].settleTangle("ours", "2,ford,left,ana")
	}
}

func TestTwoCuratorsWhoMakeOneRowAlikeDoNotClash(t *testing.T) {
	fleet := newFleet(t, sitesWithChildren, "ana", "ben", "ines", "tom")
	fleet["ana"].sync(anasFord, "landed")
	fleet["ben"].sync("INSERT INTO sites VALUES (2, 'mill', 'left')", "in-review")
	for _, name := range []string{"ines", "tom"} {
		fleet[name].sync("", "nothing-to-save")
		fleet[name].review(1).decide("ours", "[] []").commitReview()
	}
	fleet["ines"].sync("UPDATE sites SET bank = 'high' WHERE id = 2; INSERT INTO samples VALUES (1, 2, 'ines')", "landed")
	fleet["tom"].sync("INSERT INTO samples VALUES (2, 2, 'tom')", "landed")
	fleet["tom"].want(samplesBySite, "2,ford,high,ines / 2,ford,high,tom")
}
