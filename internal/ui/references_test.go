package ui

import (
	"fmt"
	"testing"

	"tabletrail/internal/base/must"
)

func TestAReferenceStandsOnlyForTheParentThatWasSeen(t *testing.T) {
	shapes := map[string]struct{ parent, reference string }{
		"the key":                     {"PRIMARY KEY (a)", "(a) REFERENCES sites"},
		"a key of two columns":        {"PRIMARY KEY (a, b)", "(a, b) REFERENCES sites"},
		"a key in another order":      {"PRIMARY KEY (b, a)", "(a, b) REFERENCES sites (a, b)"},
		"a unique column":             {"PRIMARY KEY (km), UNIQUE (a)", "(a) REFERENCES sites (a)"},
		"a column of a keyless table": {"UNIQUE (a)", "(a) REFERENCES sites (a)"},
	}
	const trade = "UPDATE sites SET a = 9 WHERE a = 1; UPDATE sites SET a = 1 WHERE a = 2; UPDATE sites SET a = 2 WHERE a = 9"
	changes := map[string]struct {
		script  string
		isSaved bool
	}{
		"a trade":           {trade, false},
		"two trades":        {trade + ";" + trade, true},
		"an edit":           {"UPDATE sites SET n = 5", true},
		"another's new key": {"UPDATE sites SET a = 3 WHERE a = 2", true},
	}
	for shape, s := range shapes {
		for change, c := range changes {
			t.Run(shape+", "+change, func(t *testing.T) {
				l := start(t, fmt.Sprintf(`CREATE TABLE sites (a INTEGER, b INTEGER, km INTEGER, n INTEGER, %s);
					CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, FOREIGN KEY %s ON UPDATE CASCADE);
					INSERT INTO sites VALUES (1, 7, 10, 0), (2, 7, 20, 0); INSERT INTO t VALUES (1, 1, 7)`, s.parent, s.reference))
				seen := l.rows("t")[0].References
				l.exec(c.script + "; INSERT INTO sites VALUES (8, 7, 80, 0)")
				must.Get(l.db.Commit(t.Context(), "Edit"))
				cells := []object{{"column": "id", "value": "2"}, {"column": "a", "value": "1", "parent": seen[1]}, {"column": "b", "value": "7"}}
				request := object{"table": "t", "rows": []object{{"cells": cells}}}
				if !c.isSaved {
					l.refusesEdit(request, "may no longer stand for")
					return
				}
				l.update(request)
				l.holds("SELECT km FROM t JOIN sites USING (a) WHERE id = 2", "10")
			})
		}
	}
}
