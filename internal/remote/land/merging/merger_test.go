package merging

import (
	"errors"
	"strings"
	"testing"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

func TestEntryWhoseMergePanicsIsSetAsideInAnotherBatch(t *testing.T) {
	m := Merger{crashed: map[format.ID]error{}} // which has no client, and so panics at any entry
	entries := []format.Entry{{Request: format.ID{1}}}
	b := &Batch{client: &remote.Client{}}
	b.client.Options.Trace = t.Logf
	if err := m.fill(t.Context(), b, entries); !errors.Is(err, async.ErrPanic) || len(b.Record.Verdicts) > 0 {
		t.Fatalf("%v, %+v", err, b.Record.Verdicts)
	}
	if err := m.fill(t.Context(), b, entries); err != nil {
		t.Fatal(err)
	}
	if v := b.Record.Verdicts; len(v) != 1 || v[0].Outcome != format.SetAside || !strings.Contains(v[0].Reason, "nil pointer") {
		t.Errorf("%+v", v)
	}
}

func TestNothingIsBuiltOnABatchThatRestsOnADroppedOne(t *testing.T) {
	for _, won := range []bool{true, false} {
		var m Merger
		first := &Batch{}
		m.noteHandedOver(first)
		first.won.Store(won)
		second := &Batch{stacked: true}
		m.noteHandedOver(second)
		if builtOn := m.last == second; builtOn != won {
			t.Errorf("the first batch won: %t; the next is built on the second: %t", won, builtOn)
		}
	}
}
