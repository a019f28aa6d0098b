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

// addToTally inserts the row if this laptop lacks it.
func (l *laptop) addToTally(key string) bool {
	sql := "INSERT INTO tallies VALUES (?, 1)"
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

// forgetTallies notes that some events may have been taken back.
func (t *tally) forgetTallies(events model.Events) {
	for _, tallied := range t.tallied {
		t.spoilt = t.spoilt || tallied&events != 0
	}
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

func (w *world) checkTallies(at model.Viewpoint, got tables, where string) {
	var waiting model.Events
	for _, hold := range at.Waiting {
		waiting |= hold.Work
	}
	for key, events := range w.tallied {
		most, least := bits.OnesCount64(uint64(events&at.Seen)), bits.OnesCount64(uint64(events&at.Seen&^waiting))
		n, _ := strconv.Atoi(got.table(tallies).where(model.Key, key)[model.Count])
		if !w.spoilt && (n < least || n > most) {
			w.fail(string(model.Miscounted), "%s: tally %s is %d, after %d sightings", where, key, n, most)
		}
	}
}
