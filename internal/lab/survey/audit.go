package survey

import (
	"context"
	"fmt"
	"slices"
	"strconv"
)

// An Audit is what comparing a database with the model came to.
type Audit struct {
	Wrong       []string
	RowsChecked int
}

// Audit compares a database's working set with the survey after those backlogs of a plan that have landed, which
// must not clash outside the rows of theirs that are held. It knows nothing of how merging works: the right table is the survey with all of their changes made.
// An error means that it couldn't tell.
func (s *Survey) Audit(ctx context.Context, db Database, plan []*Backlog, landed map[*Backlog]bool, held map[*Backlog]map[string]bool) (Audit, error) {
	want := newModel(s, plan)
	got, err := read(ctx, db, "", want.probes())
	if err != nil {
		return Audit{}, err
	}
	a := Audit{RowsChecked: len(want.order)}
	for _, b := range plan {
		if landed[b] {
			want.land(b, held[b])
		}
		if slices.ContainsFunc(b.Changes(), func(c Change) bool { return c.Op == Add && held[b][c.RowID()] }) {
			a.wrong("%s: an addition to a count is held", b.Name)
		}
		if b.Bulk != nil {
			a.checkBulk(ctx, db, b, landed[b], len(held[b]))
		}
	}
	for _, id := range want.order {
		if e := want.entries[id]; !sameRow(e.table, e.row, got[id]) {
			a.wrong("%s is %q on the shared branch, and should be %q%s", id, got[id], e.row, blame(e.touchedBy, landed))
		}
	}
	for _, t := range s.Tables {
		count, err := db.Answer(ctx, "", "SELECT count(*) FROM "+t.Name)
		if err != nil || count != strconv.Itoa(want.rowCount(t)) {
			a.wrong("%s has %s rows, not %d", t.Name, orError(count, err), want.rowCount(t))
		}
	}
	return a, context.Cause(ctx)
}

func (a *Audit) wrong(format string, args ...any) {
	a.Wrong = append(a.Wrong, fmt.Sprintf(format, args...))
}

func (a *Audit) checkBulk(ctx context.Context, db Database, b *Backlog, landed bool, held int) {
	want := b.Bulk.Before
	if landed {
		want = b.Bulk.After
	}
	if landed && held > 0 {
		want = strconv.Itoa(b.Bulk.Rows - held)
	}
	answer, err := db.Answer(ctx, "", b.Bulk.Query)
	if err != nil || answer != want {
		a.wrong("%s (landed: %t): %q gives %s, not %s", b.Name, landed, b.Bulk.Query, orError(answer, err), want)
	}
}

func orError(answer string, err error) string {
	if err != nil {
		return "the error " + strconv.Quote(err.Error())
	}
	return answer
}

// blame names the first few backlogs that change a row.
func blame(backlogs []*Backlog, landed map[*Backlog]bool) (text string) {
	for _, b := range backlogs[:min(len(backlogs), 4)] {
		text += fmt.Sprintf("; changed by %s (landed: %t)", b.Name, landed[b])
	}
	return text
}

// IsWholeAt reports whether a revision shows every change of the backlog.
func (b *Backlog) IsWholeAt(ctx context.Context, db Database, rev string) (bool, error) {
	changes := b.Listed()
	got, err := read(ctx, db, rev, changes)
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(changes, func(c Change) bool { return !got.hold(c) }), nil
}
