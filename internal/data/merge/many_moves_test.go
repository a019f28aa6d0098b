package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/repo"
)

const recodeBase = `CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('a'), ('b');
	CREATE TABLE counts (plot INT, code TEXT REFERENCES species ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code));
	INSERT INTO counts SELECT value, code, 1 FROM generate_series(1, 3000), species`

// A large recode is merged in the other direction, so the merge's moves start from its second parent.
func TestRowsAreFollowedThroughAPulledRecode(t *testing.T) {
	l := newLab(t).exec(recodeBase).commit()
	l.on("late").exec("UPDATE counts SET plot = -1 WHERE plot = 1 AND code = 'a'; INSERT INTO counts VALUES (9002, 'a', 2)").commit()
	l.on("office").exec("UPDATE species SET code = 'z' WHERE code = 'a'; UPDATE counts SET plot = -2 WHERE plot = 2 AND code = 'z'").commit()
	l.on("field").exec("INSERT INTO counts VALUES (9001, 'a', 1); UPDATE counts SET n = 5 WHERE plot = 2 AND code = 'a'").commit()
	if l.merge("office") != 1 {
		t.Fatal("an edit of a moved row didn't clash once")
	}
	finishWith(l, merge.Ours)
	l.merge("late")
	l.want(conflictList, "")
	l.want("SELECT * FROM counts WHERE code <> 'b' AND plot NOT BETWEEN 3 AND 3000", "-1,z,1 / 2,z,5 / 9001,z,1 / 9002,z,2")
}

func TestUncommittedMovesAreCarriedOverOthersWork(t *testing.T) {
	l := newLab(t).exec(recodeBase).commit()
	l.on("late").exec("UPDATE counts SET plot = -2, n = 9 WHERE plot = 1 AND code = 'b'").commit()
	l.on("office").exec("UPDATE species SET code = 'z' WHERE code = 'a'").commit()
	l.on("field").exec("INSERT INTO counts VALUES (9001, 'a', 1); UPDATE counts SET plot = -1, n = 8 WHERE plot = 1 AND code = 'b'")
	earlier := l.view()
	shared := l.head("office")
	l.edit(func(w *repo.Work) error {
		l.ok(w.MoveTo(l.Context(), shared))
		clashed, err := w.Redo(l.Context(), earlier)
		if clashed {
			t.Error("the uncommitted work clashed")
		}
		return err
	})
	l.commit().want("SELECT * FROM counts WHERE plot NOT BETWEEN 1 AND 3000", "-1,b,8 / 9001,z,1")
	l.merge("late")
	l.want("SELECT ours ->> 'plot', theirs ->> 'plot' FROM trail_conflicts", "-1,-2")
}

func TestADeletedRowsTrailDoesNotLeadToARowThatFollowedItsParent(t *testing.T) {
	l := newLab(t).exec(taggedBase).commit()
	l.on("late").exec("UPDATE counts SET plot = 8 WHERE tag = 12").commit()
	l.on("office").exec("UPDATE species SET code = 'z' WHERE tag = 1; UPDATE species SET code = 'a' WHERE tag = 2").commit()
	l.exec("DELETE FROM counts WHERE tag = 12").commit()
	l.on("field").exec("UPDATE species SET v = '2.1' WHERE tag = 2").commit().merge("office")
	finishWith(l, merge.Ours)
	l.merge("late")
	finishWith(l, merge.Theirs)
	l.want("SELECT tag, plot, code FROM counts ORDER BY tag", "11,1,a / 12,8,b / 13,2,a / 14,3,c")
}

// BenchmarkRecode merges a side that moved a quarter of a million rows with sides of three sizes.
func BenchmarkRecode(b *testing.B) {
	const recode = "UPDATE species SET code = 'z' WHERE code = 'a'"
	l := newLab(b).exec(`CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('a'), ('b'), ('c'), ('d');
		CREATE TABLE counts (plot INT, code TEXT REFERENCES species ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code));
		WITH RECURSIVE plots(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM plots WHERE i < 250000)
		INSERT INTO counts SELECT i, code, i % 97 FROM plots, species`).commit()
	l.on("recode").exec(recode).commit()
	l.on("backlog").exec("INSERT INTO counts SELECT plot + 250000, 'a', 1 FROM counts WHERE plot <= 600 AND code = 'a'").commit()
	l.on("other").exec("UPDATE counts SET plot = -plot WHERE code = 'c'").commit()
	l.on("same").exec(recode).commit()
	for _, pair := range [][2]string{{"recode", "backlog"}, {"backlog", "recode"}, {"other", "recode"}, {"same", "recode"}} {
		b.Run(pair[1]+" into "+pair[0], func(b *testing.B) {
			for b.Loop() {
				m, err := merge.Start(b.Context(), l.repo.Graph, l.head(pair[0]))
				l.ok(err)
				clashes, err := m.TryAdd(b.Context(), l.head(pair[1]))
				if err != nil || clashes > 0 {
					b.Fatal(clashes, err)
				}
				_, err = m.Result(b.Context())
				l.ok(err)
			}
		})
	}
}
