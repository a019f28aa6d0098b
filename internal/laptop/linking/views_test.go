package linking_test

import (
	"testing"
)

const (
	late      = "CREATE VIEW late AS SELECT site FROM visits WHERE at >= '2026-05-04 12:00' AND at < '2026-05-04T20:00'"
	lateVisit = "UPDATE visits SET at = '2026-05-04 ' || CASE site WHEN 1 THEN '08:00' WHEN 2 THEN '22:00' ELSE '13:00' END"
)

func TestAViewThatComparesTimesKeepsItsMeaning(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit(late)
		o.ana.Commit(lateVisit)
		o.wantInFile("SELECT site FROM late", "3")
	})
}

func TestAViewInAPartHasThePartsRows(t *testing.T) {
	inBothParts(t, func(o *office) {
		o.ana.Commit(late + "; CREATE INDEX by_time ON visits (at)")
		o.ana.Commit(lateVisit + "; INSERT INTO visits (site, day, at) VALUES (2, '2026-05-04', '2026-05-04 14:00')")
		o.wantInFile("SELECT site FROM late", "2")
		o.wantInFile("SELECT name FROM deep", "weir")
	})
}

func TestAViewIsPutBackOrSaidToBeHidden(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("DROP VIEW deep; CREATE TABLE Deep AS SELECT 'old' AS name")
		o.ana.Sync()
		o.wantTold("its own table of that name")
		o.edit("DROP TABLE deep")
		o.share()
		o.wantInFile("SELECT name FROM deep ORDER BY 1", "ford, weir")
	})
}
