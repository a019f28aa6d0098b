package regions_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// forger returns somebody's laptop with a changed program.
func (w *world) forger(name string) *apitest.Forger {
	f := &apitest.Forger{Laptop: apitest.Laptop{Person: apitest.Person{T: w.T, DB: w.db(name)}}}
	w.asUser(name, func() { f.Key = must.Get(members.UsersKey()) })
	f.Repo = must.Get(repo.Open(f.DB.Dir(), repo.Options{Signer: members.Signer{Key: func() (ed25519.PrivateKey, error) { return f.Key, nil }}}))
	w.Cleanup(func() { must.Do(f.Repo.Close()) })
	return f
}

func withoutCounts(data table.Snapshot) table.Snapshot {
	counts := must.Get(data.Table("counts"))
	counts.Rows = data.Env.Trees.Open(chunk.Hash{})
	return must.Get(data.With(counts))
}

const (
	ben       = "ben <ben@example.org>"
	allCounts = "SELECT sum(n) FROM counts WHERE visit < 'v3'"
)

// wantOnlyAnasWork wants her addition of 5 at both levels, and later work to follow it.
func (w *world) wantOnlyAnasWork() {
	w.Helper()
	w.exchange()
	w.want("tom", allCounts, "85")
	w.want("ana", allCounts, "85")
	w.do("ana", fmt.Sprintf(addToCount, 100))
	w.exchange()
	w.want("tom", allCounts, "185")
	w.end()
	if warnings := w.sync("ana").Warnings; len(warnings) > 0 {
		w.Error(warnings)
	}
}

func (w *world) wantWarning(name, text string) {
	w.Helper()
	if warnings := fmt.Sprint(w.sync(name).Warnings); !strings.Contains(warnings, text) {
		w.Errorf("%s has the warnings %s, want %q", name, warnings, text)
	}
}

// Ana's addition has landed in the north, and no exchange has run since.
var forgeries = map[string]func(*world){
	"a lowered commit on a region's host": func(w *world) {
		f := w.forger("ben")
		head := f.Head("main")
		whole := w.forger("fay").Head("main")
		forged := f.Write("hub <hub@example.org>", withoutCounts(f.Tables(head)), history.Fields{history.LoweredField(whole.Hash)}, head)
		members.Relayer{Address: "ben@example.org", Key: f.Key}.Relay(f.Repo.Graph, forged, true)
		members.Relayer{Address: "hub@example.org", Key: f.Key}.Relay(f.Repo.Graph, forged, true)
		f.Put(forged)
		w.wantWarning("rita", "passes for an exchange's")
		w.wantOnlyAnasWork()
		w.wantWhy("tom", "no key of theirs signed")
	},
	"a lowered commit of a version that there never was": func(w *world) {
		f := w.forger("ben")
		head := f.Head("main")
		f.Put(f.Write(ben, withoutCounts(f.Tables(head)), history.Fields{history.LoweredField(chunk.Sum(nil))}, head))
		w.wantOnlyAnasWork()
	},
	"a merge of a region's lander": func(w *world) {
		f := w.forger("ben")
		head := f.Head("main")
		before := must.Get(f.Repo.Graph.Load(head.FirstParent()))
		f.Put(f.Write(ben, withoutCounts(f.Tables(before)), history.Fields{history.LandedField(false)}, before, head))
		w.wantOnlyAnasWork()
	},
	"a merge from a stick, with work on it": func(w *world) {
		f := w.forger("ben")
		head := f.Head("main")
		before := must.Get(f.Repo.Graph.Load(head.FirstParent()))
		merge := f.Write(ben, withoutCounts(f.Tables(before)), history.Fields{history.LandedField(true)}, before, head)
		f.Put(f.Write(ben, f.Tables(merge), nil, merge))
		w.wantOnlyAnasWork()
	},
	"a merge from a stick, as the region's head": func(w *world) {
		f := w.forger("ben")
		head := f.Head("main")
		before := must.Get(f.Repo.Graph.Load(head.FirstParent()))
		f.Put(f.Write(ben, withoutCounts(f.Tables(before)), history.Fields{history.LandedField(true)}, before, head))
		w.wantOnlyAnasWork()
	},
	"a lifted commit that is synced to the whole": func(w *world) {
		f := w.forger("fay")
		f.Submit(forgeLifted(w, f))
		if report := w.sync("fay"); !report.WaitsWhole {
			w.Errorf("%+v", report)
		}
		w.wantOnlyAnasWork()
		w.wantWhy("tom", "passes for an exchange's")
	},
	"a lifted commit that is pushed to the whole": func(w *world) {
		f := w.forger("fay")
		f.Put(forgeLifted(w, f))
		w.wantWarning("office", "passes for an exchange's")
		w.wantOnlyAnasWork()
	},
	"a merge in the whole that claims to bring nothing": func(w *world) {
		w.exchange()
		f := w.forger("fay")
		head := f.Head("main")
		parents := must.Get(f.Repo.Graph.LoadAll(head.Parents))
		f.Submit(f.Write("early <fay@example.org>", withoutCounts(f.Tables(head)), history.Fields{{Tag: history.TagOnlyJoins}}, head, parents[0]))
		w.sync("fay")
		w.wantOnlyAnasWork()
		w.wantWhy("tom", "passes for an exchange's")
	},
}

// forgeLifted returns a commit that claims to be Ana's addition, and has nothing.
func forgeLifted(w *world, f *apitest.Forger) *history.Commit {
	head := f.Head("main")
	lifting := history.Lifting{Region: "north", Original: w.forger("ana").Head("main").Hash, Basis: head.Hash}
	forged := f.Write("early <fay@example.org>", f.Tables(head), history.Fields{lifting.Field()}, head)
	own := members.Proof{Key: must.Get(f.Repo.OwnKey())}
	members.Relayer{Address: "fay@example.org", Key: f.Key}.Relay(f.Repo.Graph, forged, true, own)
	return forged
}

func TestAForgedCommitNeitherLandsNorHidesWork(t *testing.T) {
	for name, play := range forgeries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newProvedWorld(t)
			w.db("rita")
			w.sync("ana")
			w.do("ana", fmt.Sprintf(addToCount, 5))
			play(w)
		})
	}
}

func TestVerifyFindsAKeyThatDidNotSignTheOriginal(t *testing.T) {
	w := newProvedWorld(t)
	w.do("ana", fmt.Sprintf(addToCount, 5))
	w.exchange()
	f := w.forger("hub")
	lifted := must.Get(f.Repo.Graph.Load(f.Head("main").Parents[1]))
	members.Relayer{Address: "hub@example.org", Key: f.Key}.Relay(f.Repo.Graph, lifted, false, members.Proof{Key: must.Get(f.Repo.OwnKey())})
	f.Submit(f.Head("main"))
	if v := must.Get(w.db("hub").VerifyRegions(t.Context())); len(v.Faults) != 1 || !strings.Contains(v.Faults[0].Error(), "has not signed its original") {
		t.Errorf("%+v", v)
	}
}
