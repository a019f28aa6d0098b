package merge_test

import (
	"testing"
)

// Ana undoes a count and restores it, ben undoes it too, and a decision keeps it. Undoing ana's undoing must not add it again.
func TestRedoingACountThatADecisionKeptClashes(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	l.on("count").exec("UPDATE t SET n = n + 5 WHERE id = 1").commit()
	l.ok(l.fork("undone", "count").tryRevert("count"))
	l.ok(l.fork("ben", "count").tryRevert("count"))
	l.fork("ana", "undone").restoreFrom("count")
	l.commit()
	l.exec(clearCount).commit().merge("ben")
	l.exec("UPDATE trail_conflicts SET value = 115").commit()
	l.ok(l.fork("redone", "undone").tryRevert("undone"))

	l.fork("by-merge", "ana").merge("redone")
	l.want("SELECT ours, theirs FROM trail_conflicts", "115,15")
	l.ok(l.fork("by-revert", "ana").tryRevert("undone"))
	l.want("SELECT ours, theirs FROM trail_conflicts", "115,15")
}
