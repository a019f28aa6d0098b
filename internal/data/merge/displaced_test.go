package merge_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
)

// familyBase has parents with names that never change, and children that carry the name of each parent that they were given.
func familyBase(onUpdate string) string {
	return `CREATE TABLE sites (id INT PRIMARY KEY, name TEXT, n INT);
		CREATE TABLE samples (id INT PRIMARY KEY, site INT REFERENCES sites ON DELETE CASCADE ON UPDATE ` + onUpdate + `, name TEXT, n INT);
		CREATE TABLE visits (site INT REFERENCES sites ON DELETE CASCADE ON UPDATE ` + onUpdate + `, day INT, name TEXT, PRIMARY KEY (site, day));
		INSERT INTO sites VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0);
		INSERT INTO samples VALUES (2, 2, 'b', 0), (3, 3, 'c', 0); INSERT INTO visits VALUES (2, 1, 'b')`
}

func (l *lab) wantNoStrays() {
	l.Helper()
	l.want(`SELECT c.name, s.name FROM (SELECT site, name FROM samples UNION ALL SELECT site, name FROM visits) c
		JOIN sites s ON s.id = c.site WHERE NOT instr(c.name, s.name)`, "")
}

func TestChildOfAParentWhoseKeyWasTakenClashes(t *testing.T) {
	for _, onUpdate := range []string{"CASCADE", "NO ACTION"} {
		for _, child := range []string{
			"INSERT INTO samples VALUES (9, 3, 'c', 0)", "INSERT INTO visits VALUES (3, 1, 'c')", "UPDATE samples SET n = 1 WHERE id = 3",
			"INSERT INTO samples VALUES (9, 3, 'c', 0); UPDATE sites SET n = 1 WHERE id = 3",
		} {
			t.Run(onUpdate+" "+child, func(t *testing.T) {
				l := newLab(t)
				l.exec(familyBase(onUpdate)).commit()
				l.on("ana").exec(child).commit()
				l.on("ben").exec("DELETE FROM sites WHERE id = 3; UPDATE sites SET id = 3 WHERE id = 1").commit()
				for _, pair := range [][2]string{{"ana", "ben"}, {"ben", "ana"}} {
					for i, side := range []merge.Side{merge.Ours, merge.Theirs} {
						want := l.fork("curator", pair[i]).dump()
						if l.fork("curator", pair[0]).merge(pair[1]) == 0 {
							t.Fatal("nothing clashes")
						}
						finishWith(l, side)
						l.wantNoStrays()
						if got := l.dump(); got != want {
							t.Errorf("%s of %s gives %q, and lacks %q", side, pair, onlyIn(got, want), onlyIn(want, got))
						}
					}
					checkSplit(l, pair[0], pair[1])
				}
			})
		}
	}
}

func TestChildThatCannotFollowItsParentClashes(t *testing.T) {
	checkStrandedChild(newLab(t), "UPDATE sites SET id = 3 WHERE id = 1")
	checkStrandedChild(newLab(t), "INSERT INTO sites VALUES (3, 'new', 0)")
}

func checkStrandedChild(l *lab, takeKey string) {
	l.exec(familyBase("NO ACTION") + "; DELETE FROM samples WHERE id = 3").commit()
	l.on("ana").exec("INSERT INTO samples VALUES (9, 3, 'c', 0)").commit()
	l.on("ben").exec("UPDATE sites SET id = 5 WHERE id = 3; " + takeKey).commit()
	for _, pair := range [][2]string{{"ana", "ben"}, {"ben", "ana"}} {
		for i, side := range []merge.Side{merge.Ours, merge.Theirs} {
			want := l.on(pair[i]).dump()
			if l.fork("curator", pair[0]).merge(pair[1]) == 0 {
				l.Fatal("nothing clashes")
			}
			finishWith(l, side)
			if l.dump() != want {
				l.Errorf("%s of %s gives:\n%s", side, pair, l.dump())
			}
		}
	}
}

// Each side's cascade gives sample 2 another site, though both mean the same one.
func TestDecisionOnASwapMovesEachChildOnce(t *testing.T) {
	l := newLab(t)
	l.exec(familyBase("CASCADE")).commit()
	l.on("ana").exec("UPDATE sites SET id = 4 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE sites SET n = 5 WHERE id = 1; UPDATE sites SET id = 4 WHERE id = 2").commit()
	l.fork("curator", "ana").merge("ben")
	finishWith(l, merge.Theirs)
	l.want("SELECT site FROM samples WHERE id = 2", "4")
}

func TestChildrenWaitWithAChainOfMoves(t *testing.T) {
	l := newLab(t)
	l.exec(familyBase("CASCADE")).commit()
	l.on("ana").exec("UPDATE sites SET n = 5").commit()
	l.on("ben").exec("UPDATE sites SET id = 5 WHERE id = 3; UPDATE sites SET id = 3 WHERE id = 2").commit()
	checkSplit(l, "ana", "ben")
	h := l.host("ana", false)
	h.land(l.head("ben"))
	l.at("reader", h.shared).wantNoStrays()
}

// Parents move among a few keys, and their children may follow them. No child may change parents, before review or after.
func TestSplitKeepsChildrenWithMovedParents(t *testing.T) {
	long.Only(t)
	const move = "UPDATE sites SET id = $y WHERE id = $x"
	statements := []string{
		move, move, move, "UPDATE sites SET id = 9 WHERE id = $y; " + move + "; UPDATE sites SET id = $x WHERE id = 9",
		"UPDATE sites SET n = $new WHERE id = $x", "UPDATE sites SET n = $new WHERE id = $x", "UPDATE samples SET n = $new WHERE id = $x",
		"INSERT INTO samples SELECT $new, id, name, 0 FROM sites WHERE id = $x", "INSERT INTO visits SELECT id, $new, name FROM sites WHERE id = $x",
		"UPDATE samples SET site = $y, name = name || (SELECT name FROM sites WHERE id = $y) WHERE id = $x",
	}
	forSeeds(t, func(l *lab, random *rand.Rand) {
		l.exec(oneOf(random, []string{familyBase("NO ACTION"), familyBase("CASCADE"), familyBase("CASCADE") + "; INSERT INTO samples VALUES (1, 1, 'a', 0)"})).commit()
		// A history has only one of these, since a new row under the key of a deleted one counts as that row.
		extra := oneOf(random, []string{"DELETE FROM sites WHERE id = $y; " + move, move + "; INSERT INTO sites VALUES ($x, 'n$new', 0)"})
		statements := append([]string{extra, extra}, statements...)
		serial := 100
		for _, laptop := range []string{"ana", "ben"} {
			l.on(laptop)
			for done, most := 0, 1+random.IntN(4); done < most || !l.view().Dirty(); done++ {
				serial++
				keys := random.Perm(4)
				sql := strings.NewReplacer("$new", strconv.Itoa(serial), "$x", strconv.Itoa(1+keys[0]), "$y", strconv.Itoa(1+keys[1])).Replace(oneOf(random, statements))
				l.Logf("%s: %s: %v", laptop, sql, l.try(sql))
			}
			l.commit()
		}
		h := l.host("ana", false)
		h.land(l.head("ben"))
		l.at("reader", h.shared).wantNoStrays()
		checkSplit(l, "ana", "ben")
		for _, side := range []merge.Side{merge.Ours, merge.Theirs} {
			h.openReview()
			l.Logf("taking %s in %q", side, l.rows("SELECT kind, table_name, row_key, base, ours, theirs FROM trail_conflicts"))
			if len(l.rows("SELECT 1 FROM trail_conflicts WHERE table_name = 'sites' AND column_name = 'name'")) > 0 {
				return // two parents meet under one key, and the one that is chosen gets the children of both
			}
			finishWith(l, side)
			l.wantNoStrays()
		}
	})
}

func TestDroppedChildTableWaitsWithAMovedParent(t *testing.T) {
	l := newLab(t)
	l.exec(familyBase("CASCADE")).commit()
	l.on("ana").exec("UPDATE sites SET n = 5 WHERE id = 2").commit()
	l.on("ben").exec("DROP TABLE visits; UPDATE sites SET id = 5 WHERE id = 2").commit()
	checkSplit(l, "ana", "ben")
}

// One side gives sample 2 to site c, while the other's swap gives its own site c's key.
func TestEqualReferencesMayMeanDifferentParents(t *testing.T) {
	l := newLab(t)
	l.exec(familyBase("CASCADE")).commit()
	l.on("ana").exec("UPDATE samples SET site = 3 WHERE id = 2; UPDATE sites SET n = 1 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE sites SET id = 9 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 3; UPDATE sites SET id = 3 WHERE id = 9").commit()
	for _, side := range []merge.Side{merge.Ours, merge.Theirs} {
		l.fork("curator", "ana").merge("ben")
		finishWith(l, side)
		l.want("SELECT sites.name FROM samples JOIN sites ON sites.id = site WHERE samples.id = 2", "c")
	}
}
