package merge_test

import (
	"slices"
	"testing"

	"tabletrail/internal/lab/long"
)

// A removal is one way in which a laptop takes away the 5 that the branch count added to t. It leaves the laptop's
// branch checked out.
type removal struct {
	name string
	do   func(l *lab, laptop string)
}

var plainRemovals = []removal{
	{"a revert", func(l *lab, laptop string) { l.ok(l.fork(laptop, "count").tryRevert("count")) }},
	{"a restore", func(l *lab, laptop string) {
		l.fork(laptop, "count").restoreFrom("main", "t")
		l.commit()
	}},
	{"a decision", func(l *lab, laptop string) { turnDown(l.fork(laptop, "main").exec(clearCount).commit()) }},
	{"a decision on a shared clash", func(l *lab, laptop string) { turnDown(l.fork(laptop, "cleared")) }},
}

const clearCount = "UPDATE t SET n = NULL WHERE id = 1"

func turnDown(l *lab) {
	l.merge("count")
	l.exec("UPDATE trail_conflicts SET value = 10").commit()
}

// copies returns the ways to get a removal from a branch that is never merged.
func copies(r removal) []removal {
	restore := func(start string, tables ...string) func(*lab, string) {
		return func(l *lab, laptop string) {
			r.do(l, laptop+"-draft")
			l.fork(laptop, start).restoreFrom(laptop+"-draft", tables...)
			l.exec("UPDATE t SET n = n + 1 WHERE id = 2").commit()
		}
	}
	return []removal{
		{"a copy of " + r.name, restore("count")},
		{"one table's copy of " + r.name, restore("count", "t")},
		{"a copy of the count and of " + r.name, restore("main")},
	}
}

func TestACountThatBothSidesTakeAwayGoesOnceOrClashes(t *testing.T) {
	removals := slices.Clone(plainRemovals)
	for _, r := range plainRemovals {
		removals = append(removals, copies(r)...)
	}
	for _, ours := range removals {
		t.Run(ours.name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			l := newLab(t).exec(tallies).commit()
			l.on("count").exec("UPDATE t SET n = n + 5 WHERE id = 1").commit()
			l.on("cleared").exec(clearCount).commit()
			ours.do(l, "ours")
			l.exec("UPDATE t SET n = n + 100 WHERE id = 1").commit()
			for _, theirs := range removals {
				theirs.do(l, "theirs")
				l.exec("UPDATE t SET n = n + 1000 WHERE id = 1").commit()
				l.fork("curator", "ours").merge("theirs")
				clashes := len(l.rows("SELECT 1 FROM trail_conflicts WHERE row_key = '[1]'")) > 0
				if got := l.rows("SELECT n FROM t WHERE id = 1")[0]; !clashes && got != "1110" {
					t.Errorf("against %s the count is %s, want 1110", theirs.name, got)
				}
			}
		})
	}
}

func TestAFileThatADecisionKeptIsNotAddedToAnotherImportOfIt(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	const file = "UPDATE t SET n = 15 WHERE id = 1"
	l.on("theirs").exec(file).commit()
	l.on("ours").exec(file).commit()
	l.ok(l.fork("ana", "ours").tryRevert("ours"))
	l.on("ours").exec(clearCount).commit().merge("ana")
	l.exec("UPDATE trail_conflicts SET value = 15").commit()
	l.merge("theirs")
	l.want("SELECT n FROM t WHERE id = 1", "15")
}
