package merge_test

import "testing"

func TestRecountClashesWithAnotherRowOfAnEqualCount(t *testing.T) {
	const remove = "DELETE FROM sites WHERE id = 1"
	for name, s := range map[string]struct {
		commits []string
		clashes bool
	}{
		"a new row in a later commit": {[]string{remove, "INSERT INTO sites VALUES (1, 'spring', 1)"}, true},
		"a row that takes the key":    {[]string{remove, "UPDATE sites SET id = 1 WHERE id = 2"}, true},
		"a new name":                  {[]string{"UPDATE sites SET name = 'spring' WHERE id = 1"}, false},
		"another row is replaced":     {[]string{"DELETE FROM sites WHERE id = 2", "INSERT INTO sites VALUES (2, 'spring', 1)"}, false},
		"the row is typed in again":   {[]string{remove + "; INSERT INTO sites VALUES (1, 'weir', 1); INSERT INTO sites VALUES (3, 'bay', 1)"}, false},
		"it is typed in again later":  {[]string{remove, "INSERT INTO sites VALUES (1, 'weir', 1)"}, true},
	} {
		for _, sides := range [][2]string{{"bob", "office"}, {"office", "bob"}} {
			t.Run(name+" into "+sides[0], func(t *testing.T) {
				l := newLab(t)
				l.exec("CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 1), (2, 'ford', 1)").commit()
				l.fork("bob", "main").exec("UPDATE sites SET n = 0 WHERE id = 1").commit().exec("UPDATE sites SET n = n + 1 WHERE id = 1").commit()
				l.fork("office", "main")
				for _, sql := range s.commits {
					l.exec(sql).commit()
				}
				if got := l.on(sides[0]).merge(sides[1]); got > 0 != s.clashes {
					t.Errorf("the merge has %d conflict rows, and gives %v", got, l.rows("SELECT * FROM sites"))
				}
			})
		}
	}
}
