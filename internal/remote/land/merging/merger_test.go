package merging

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// newClient returns a client of no host, and its new database.
func newClient(t *testing.T) (*remote.Client, *repo.Work) {
	r, err := repo.Init(t.Context(), t.TempDir(), repo.Authorship{Author: "ana"}, repo.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Close() })
	w, viewErr := r.View()
	client, err := remote.New(r, repo.Origin, nil, remote.Options{})
	if err := errors.Join(viewErr, err); err != nil {
		t.Fatal(err)
	}
	return client, w
}

func TestEntryThatPanicsEvenUnmergedIsSetAsideInAnotherBatch(t *testing.T) {
	client, _ := newClient(t)
	m := Merger{Config: Config{Client: client}, failures: map[format.ID][]error{}} // which tracks nothing, and so panics at any entry
	entries := []format.Entry{{Request: format.ID{1}}}
	client.AdoptEntry(entries[0], remote.Work{})
	b := &Batch{client: client}
	for range 2 {
		if _, err := m.fill(t.Context(), b, entries); !errors.Is(err, errMakeAgain) || len(b.Record.Verdicts) > 0 {
			t.Fatalf("%v, %+v", err, b.Record.Verdicts)
		}
	}
	if _, err := m.fill(t.Context(), b, entries); err != nil {
		t.Fatal(err)
	}
	if v := b.Record.Verdicts; len(v) != 1 || v[0].Outcome != format.SetAside || !strings.Contains(v[0].Reason, "nil pointer") || len(b.Unread) != 1 {
		t.Errorf("%+v", v)
	}
}

func TestBatchThatWouldDropSavedWorkFailsItsCheck(t *testing.T) {
	client, w := newClient(t)
	held, err := client.Repo.Graph.Write(t.Context(), history.Draft{Parents: []*history.Commit{w.Head}, Data: w.Data})
	if err != nil {
		t.Fatal(err)
	}
	before := history.Refs{repo.MainBranch: w.Head.Hash, "review/ana": held.Hash}
	for name, spoil := range map[string]func(*Batch){
		"a review branch is removed": func(b *Batch) { delete(b.refs, "review/ana") },
		"a review branch goes back":  func(b *Batch) { b.refs["review/ana"] = w.Head.Hash },
		"decided work is on no branch": func(b *Batch) {
			delete(b.before, "review/ana")
			delete(b.refs, "review/ana")
			b.tips = append(b.tips, held)
		},
	} {
		b := newBatch(client, remote.Fetched{}, maps.Clone(before))
		if _, err := b.lane(repo.MainBranch); err != nil || b.seal(t.Context(), repo.Authorship{}) != nil {
			t.Fatal("a sound batch fails", err)
		}
		spoil(b)
		if b.seal(t.Context(), repo.Authorship{}) == nil {
			t.Errorf("%s, and the batch is sealed", name)
		}
	}
}

func TestNothingIsBuiltOnABatchThatRestsOnADroppedOne(t *testing.T) {
	for _, won := range []bool{true, false} {
		first, third := &Batch{}, &Batch{}
		second := &Batch{refs: history.Refs{repo.MainBranch: {2}}}
		m := Merger{ahead: []*Batch{first, second}, growing: third}
		first.won.Store(won)
		first.Drop()
		grows := m.resume() == third
		builtOn := len(m.refsAhead(remote.Fetched{})) > 0
		if grows != won || builtOn != won {
			t.Errorf("the first batch won: %t; the third goes on growing: %t; the next is built on the second: %t", won, grows, builtOn)
		}
	}
}
