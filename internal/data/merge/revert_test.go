package merge_test

import (
	"errors"
	"strings"
	"testing"

	"tabletrail/internal/repo"
)

func (l *lab) tryRevert(revision string) error {
	c := l.head(revision)
	return l.repo.Edit(l.Context(), func(w *repo.Work) error {
		_, err := w.Revert(l.Context(), c, min(1, len(c.Parents)), l.sign(w))
		return err
	})
}

func (l *lab) restoreFrom(revision string, tables ...string) {
	l.Helper()
	c := l.head(revision)
	l.edit(func(w *repo.Work) error { return w.Restore(l.Context(), c, tables...) })
}

const tallies = "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)"

func TestRevertIsRefusedOnlyWhileTheCommitIsUndone(t *testing.T) {
	l := newLab(t)
	l.exec(tallies).commit()
	l.fork("count", "main").exec("UPDATE t SET n = n + 5").commit()
	refused := func(revision, want string) {
		t.Helper()
		if err := l.tryRevert(revision); !errors.Is(err, repo.ErrAlreadyUndone) {
			t.Fatalf("reverting %s again: %v", revision, err)
		}
		l.want("SELECT n FROM t", want)
	}
	l.ok(l.fork("ana", "count").tryRevert("count"))
	refused("count", "10 / 20")

	l.ok(l.tryRevert("ana"))
	l.want("SELECT n FROM t", "15 / 25")
	l.ok(l.tryRevert("count"))
	refused("count", "10 / 20")
}

func TestDroppedRestoreIsNotInTheWayOfARevert(t *testing.T) {
	l := newLab(t)
	l.exec(tallies).exec("CREATE TABLE other (id INTEGER PRIMARY KEY)").commit()
	l.fork("count", "main").exec("UPDATE t SET n = n + 5").commit()
	l.fork("ana", "count").restoreFrom("main")
	l.exec("INSERT INTO other VALUES (1)").restoreFrom("HEAD", "t")
	l.ok(l.commit().tryRevert("count"))
	l.want("SELECT n FROM t", "10 / 20")
}

func TestRevertTakesAwayJustWhatItsCommitAdded(t *testing.T) {
	const clashes = ""
	for later, want := range map[string]string{
		"n + 100":        "110",
		"n + 1 / n + 5":  "16",
		"n + 1 / n - 2":  clashes, // 3 may have been meant in place of 5
		"n - 5":          clashes,
		"n - 5 / n + 9":  clashes,
		"40":             clashes,
		"n + 1 / 16 + 1": clashes,
		"NULL / n + 1":   clashes,
		"10 / n + 5":     clashes, // the 5 that it holds now are others
		"7 / 15":         clashes,
		"7 / 15 / n + 1": clashes,
	} {
		t.Run(later, func(t *testing.T) {
			l := newLab(t).exec(tallies).commit()
			l.on("count").exec("UPDATE t SET n = n + 5 WHERE id = 1").commit()
			l.fork("later", "count")
			for change := range strings.SplitSeq(later, " / ") {
				l.exec("UPDATE t SET n = n + 1 WHERE id = 2; UPDATE t SET n = " + change + " WHERE id = 1").commit()
			}
			l.ok(l.tryRevert("count"))
			if want == clashes {
				l.want(conflictList, "cell,t,[1],n")
			} else {
				l.want(conflictList, "")
				l.want("SELECT n FROM t WHERE id = 1", want)
			}
		})
	}
}

func TestRevertOfASubtractionAsksOnlyIfItsAmountWasAddedAgain(t *testing.T) {
	const clashes = ""
	for later, want := range map[string]string{
		"n + 100":       "110",
		"n + 1 / n - 2": "9",
		"n + 5":         clashes,
		"n + 5 / n + 1": clashes,
		"n + 2 / n + 3": clashes,
	} {
		t.Run(later, func(t *testing.T) {
			l := newLab(t).exec(tallies).commit()
			l.on("count").exec("UPDATE t SET n = n - 5 WHERE id = 1").commit()
			l.fork("later", "count")
			for change := range strings.SplitSeq(later, " / ") {
				l.exec("UPDATE t SET n = " + change + " WHERE id = 1").commit()
			}
			l.ok(l.tryRevert("count"))
			if want == clashes {
				l.want(conflictList, "cell,t,[1],n")
			} else {
				l.want(conflictList, "")
				l.want("SELECT n FROM t WHERE id = 1", want)
			}
		})
	}
}

func TestRevertAsksAboutACountThatWasTypedAgain(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	l.on("reset").exec("UPDATE t SET n = 0").commit()
	l.fork("later", "reset").exec("UPDATE t SET n = 7 WHERE id = 1").commit()
	l.exec("UPDATE t SET n = 0").commit()
	l.ok(l.fork("unaware", "reset").tryRevert("reset"))
	l.merge("later")
	l.want(conflictList, "cell,t,[1],n")
	l.exec("UPDATE trail_conflicts SET take = 'theirs'").commit()

	l.ok(l.fork("aware", "later").tryRevert("reset"))
	l.want(conflictList, "cell,t,[1],n")
}

func TestChangeThatHadNotHeardOfASlipIsNotInTheWayOfItsRevert(t *testing.T) {
	for _, story := range []struct{ slip, other, want string }{
		{"n + 140", "n - 1", "9"},
		{"n + 5", "n - 5", "5"},
		{"n - 1", "n + 1", "11"},
	} {
		t.Run(story.slip, func(t *testing.T) {
			l := newLab(t).exec(tallies).commit()
			l.on("slip").exec("UPDATE t SET n = " + story.slip + " WHERE id = 1").commit()
			l.on("other").exec("UPDATE t SET n = " + story.other + " WHERE id = 1").commit()
			l.merge("slip")
			l.ok(l.tryRevert("slip"))
			l.want(conflictList, "")
			l.want("SELECT n FROM t WHERE id = 1", story.want)
		})
	}
}

func TestRevertedSubtractionIsNotInTheWayOfARevert(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	l.on("slip").exec("UPDATE t SET n = n + 140").commit()
	l.fork("amends", "slip").exec("UPDATE t SET n = n - 140").commit()
	l.ok(l.fork("ana", "amends").tryRevert("amends"))
	l.ok(l.tryRevert("slip"))
	l.want(conflictList, "")
	l.want("SELECT n FROM t", "10 / 20")
}

func TestAdditionsAreRevertedFromTheLastToTheFirst(t *testing.T) {
	l := newLab(t).exec(tallies).commit()
	l.on("first").exec("UPDATE t SET n = n + 4").commit()
	l.fork("second", "first").exec("UPDATE t SET n = n + 16").commit()
	l.ok(l.fork("ana", "second").tryRevert("second"))
	l.ok(l.tryRevert("first"))
	l.want(conflictList, "")
	l.want("SELECT n FROM t", "10 / 20")
}

// A sync moves the head under whatever was changed while it ran.
func TestUncommittedRestoreClashesWithARevertInTheNewHead(t *testing.T) {
	l := newLab(t)
	l.exec(tallies).commit()
	l.fork("count", "main").exec("UPDATE t SET n = n + 5").commit()
	l.ok(l.fork("ben", "count").tryRevert("count"))
	l.fork("ana", "count").restoreFrom("main")
	l.edit(func(w *repo.Work) error {
		before := *w
		l.ok(w.MoveTo(t.Context(), l.head("ben")))
		clashed, err := w.Redo(t.Context(), &before)
		if !clashed {
			t.Error("the 5 were taken away twice, or one side was picked")
		}
		return err
	})
}
