package play

import (
	"math/bits"
	"strconv"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// A tally is a count to which everyone adds 1. The model's sightings all differ, so they can't show that two equal
// changes were taken for one. A tally must be the number of its events, for as long as nobody has taken any back.
type tally struct {
	// tallied has the events of each, by its key.
	tallied map[string]model.Events
	// spoilt means that the numbers are no longer known, and decided that there has been a decision.
	spoilt, decided bool
}

// firstTallies makes the table. Whole numbers are counts of something, and so have a parent.
func (w *world) firstTallies() string {
	columns := "n COUNTER"
	if w.story.has(integers) {
		columns = "n INTEGER, entry INTEGER DEFAULT 0 REFERENCES entries"
	}
	return "CREATE TABLE tallies (id INTEGER PRIMARY KEY, " + columns + "); INSERT INTO tallies (id, n) VALUES (1, 0);"
}

// addToTally inserts the row if this laptop lacks it.
func (l *laptop) addToTally(key string) bool {
	sql := "INSERT INTO tallies (id, n) VALUES (?, 1)"
	if l.working().table(tallies).where(model.Key, key) != nil {
		sql = "UPDATE tallies SET n = n + 1 WHERE id = ?"
	}
	if _, err := l.act().Exec(l.ctx, sql, key); l.refused(err) || !l.save() {
		return false
	}
	if l.tallied == nil {
		l.tallied = map[string]model.Events{}
	}
	l.tallied[key] |= l.record(nil)
	return true
}

// takeBack notes that some events may have been taken back, with their tallies and entries.
func (w *world) takeBack(events model.Events) {
	for _, tallied := range w.tallied {
		w.spoilt = w.spoilt || tallied&events != 0
	}
	w.endTypings(events, func(typing) bool { return true })
}

// answerTally adds the sides up, and reports whether it could. Before any decision, two new rows can also be summed by hand.
func (l *laptop) answerTally(c tabletrail.Conflict) bool {
	done, err := l.act().Resolve(l.ctx, tabletrail.ResolveOptions{ID: c.ID, Take: "add"})
	if !l.refused(err) && done.Settled > 0 {
		return true
	}
	if l.decided || l.spoilt || c.Kind != "cell" || !c.Absent[tabletrail.Base] {
		l.spoilt = true
		return false
	}
	sum := c.Sides[tabletrail.Ours].Any().(int64) + c.Sides[tabletrail.Theirs].Any().(int64)
	value := func(tabletrail.Column) (tabletrail.Value, error) { return tabletrail.ValueOf(sum) }
	must.Get(l.act().Resolve(l.ctx, tabletrail.ResolveOptions{ID: c.ID, Value: value}))
	return true
}

func waitingIn(at model.Viewpoint) (waiting model.Events) {
	for _, hold := range at.Waiting {
		waiting |= hold.Work
	}
	return waiting
}

func (w *world) checkTallies(at model.Viewpoint, got tables, where string) {
	waiting := waitingIn(at)
	for key, events := range w.tallied {
		most, least := bits.OnesCount64(uint64(events&at.Seen)), bits.OnesCount64(uint64(events&at.Seen&^waiting))
		n, _ := strconv.Atoi(got.table(tallies).where(model.Key, key)[model.Count])
		if !w.spoilt && (n < least || n > most) {
			w.fail(string(model.Miscounted), "%s: tally %s is %d, after %d sightings", where, key, n, most)
		}
	}
}
