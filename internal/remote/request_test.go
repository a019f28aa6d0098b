package remote

import (
	"testing"

	"tabletrail/internal/remote/format"
)

func TestAGlanceTakesNoWorkThatWasSetAsideForSaved(t *testing.T) {
	q := Request{ID: format.ID{1}}
	queued := &format.Record{Generation: 7, Entries: []format.Entry{{Request: q.ID}}}
	setAside := &format.Record{Generation: 8, Verdicts: []format.Verdict{{Request: q.ID, Outcome: format.SetAside}}}
	v := &View{Manifest: &format.Manifest{}}

	v.Tail = []*format.Record{queued, setAside}
	q.GlanceAt(v)
	if q.SavedAt != 0 {
		t.Errorf("work that was set aside counts as saved at %d", q.SavedAt)
	}
	v.Tail = v.Tail[:1]
	q.GlanceAt(v)
	if q.SavedAt != 7 {
		t.Errorf("work that was queued at 7 counts as saved at %d", q.SavedAt)
	}
}
