package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
)

// heldBay returns a host on which Ben's new site 3 waits, because Ana's landed first.
func heldBay(l *lab, bensOtherWork string) *host {
	l.exec(`CREATE TABLE sites (id INT PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL);
		CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites);
		CREATE TABLE gear (id INT PRIMARY KEY, name TEXT); INSERT INTO gear VALUES (1, 'net')`).commit()
	l.on("ana").exec("INSERT INTO sites VALUES (3, 'ford', NULL); UPDATE gear SET name = 'seine'").commit()
	l.on("ben").exec("INSERT INTO sites VALUES (3, 'bay', NULL); UPDATE sites SET note = 'dry' WHERE id = 1;" + bensOtherWork).commit()
	h := l.host("ana", false)
	if out := h.land(l.head("ben")); out.Lands == nil || out.Waits == nil {
		l.Fatal("the sync was not split")
	}
	return h
}

func TestWorkOnAHeldNewRowStaysOutOfTheRowThatHasItsKey(t *testing.T) {
	for _, otherWork := range []string{"UPDATE gear SET name = 'trap'", "DROP TABLE gear"} {
		for _, work := range []string{"UPDATE sites SET note = 'deep' WHERE id = 3", "INSERT INTO samples VALUES ('S2', 3)"} {
			t.Run(otherWork+" "+work, func(t *testing.T) {
				l := newLab(t)
				l.at("cy", heldBay(l, otherWork).shared)
				l.on("ben").exec(work).commit()
				for _, pair := range [][2]string{{"ben", "cy"}, {"cy", "ben"}} {
					l.fork("curator", pair[0]).merge(pair[1])
					l.want("SELECT kind FROM trail_conflicts", "tangle")
					finishWith(l, merge.Theirs)
					l.want("SELECT name FROM sites WHERE id = 3", map[string]string{"ben": "bay", "cy": "ford"}[pair[1]])
					l.want("SELECT id FROM sites WHERE name = 'ford' AND (note NOT NULL OR id IN (SELECT site FROM samples))", "")
				}
			})
		}
	}
}

func TestHeldNewRowsDoNotDisturbTheRowThatHasTheirKey(t *testing.T) {
	l := newLab(t)
	h := heldBay(l, "UPDATE gear SET name = 'trap'")
	l.fork("dan", "main").exec("INSERT INTO sites VALUES (3, 'pool', NULL), (4, 'marsh', NULL)").commit()
	h.land(l.head("dan"))
	l.at("cy", h.shared)
	l.on("ana").exec("UPDATE sites SET note = 'deep' WHERE id = 3; INSERT INTO samples VALUES ('S2', 3)").commit()
	if conflicts := l.merge("cy"); conflicts > 0 {
		t.Fatalf("%d conflicts", conflicts)
	}
	l.want("SELECT name || ' ' || note FROM sites WHERE id = 3", "ford deep")
}
