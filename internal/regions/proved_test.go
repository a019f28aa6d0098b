package regions_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/base/seq"
	"tabletrail/internal/lab/long"
)

// A copy reads its user's key once, from the folder that the environment names. So the tests that give people keys of their
// own are not parallel to others, and their subtests take turns to open a copy.
var settingsInUse sync.Mutex

// asUser opens a copy with the settings folder of somebody's laptop.
func (w *world) asUser(laptop string, open func()) {
	settingsInUse.Lock()
	defer settingsInUse.Unlock()
	for _, variable := range []string{"XDG_CONFIG_HOME", "LocalAppData"} {
		defer os.Setenv(variable, os.Getenv(variable))                    //nolint:usetesting // t.Setenv allows no parallel subtests
		must.Do(os.Setenv(variable, filepath.Join(w.dir, laptop+"-own"))) //nolint:usetesting // the same
	}
	open()
}

// openAs keeps a copy that has its own laptop's key.
func (w *world) openAs(name, laptop string, open func(dir string) (*tabletrail.DB, error)) *tabletrail.DB {
	w.Helper()
	var db *tabletrail.DB
	w.asUser(laptop, func() {
		var err error
		db, err = open(filepath.Join(w.dir, name))
		w.check(err)
		must.Get(db.LaptopKey())
	})
	return w.keep(name, db)
}

// newProvedWorld is newWorld with names proved, in which some others have joined too.
func newProvedWorld(t *testing.T, others ...string) *world {
	return newProvedWorldOn(t, (*tabletrail.DB).AddRemoteWithKey, others...)
}

func newProvedWorldOn(t *testing.T, addRemote remoteAdder, others ...string) *world {
	w := &world{T: t, hasRegions: true, dir: t.TempDir(), home: filepath.Join(t.TempDir(), "host"), people: map[string]*tabletrail.DB{}, provesNames: true}
	hub := w.openAs("hub", "hub", func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(t.Context(), dir) })
	must.Get(hub.Exec(t.Context(), survey))
	must.Do(hub.SetRule(t.Context(), "curators", "hub@example.org,office@example.org,tom@example.org,rita@example.org,di@example.org"))
	must.Do(addRemote(hub, t.Context(), "origin", w.home, "", tabletrail.Key{}))
	w.do("hub", "")
	office := w.invite("office", "") // names are proved from here on
	w.divide()
	w.join("office", office)
	w.joinAll(append([]string{"ana", "ben", "cy"}, others...))
	w.exchange()
	w.sync("ana", "ben", "cy", "office")
	return w
}

// joinAll invites some people in one commit, which takes one exchange.
func (w *world) joinAll(names []string) {
	var invitations []tabletrail.Invitation
	people := seq.Map(names, func(name string) tabletrail.InviteOptions { return inviting(name, homes[name]) })
	w.check(w.db("hub").InviteAll(w.Context(), people, func(inv tabletrail.Invitation) error {
		invitations = append(invitations, inv)
		return nil
	}))
	w.share("hub")
	for _, inv := range invitations {
		w.join(inv.Name, inv)
	}
}

func inviting(name, region string) tabletrail.InviteOptions {
	return tabletrail.InviteOptions{Person: fmt.Sprintf("%s <%[1]s@example.org>", name), Region: region}
}

// invite has the hub invite somebody to a region, or else to the whole survey.
func (w *world) invite(name, region string) tabletrail.Invitation {
	w.Helper()
	inv, err := w.db("hub").Invite(w.Context(), inviting(name, region))
	w.check(err)
	w.share("hub")
	return inv
}

func (w *world) share(name string) {
	w.Helper()
	if shared, err := w.db(name).ShareMembers(w.Context()); !shared {
		w.Fatalf("the members were not shared: %v", err)
	}
}

func (w *world) join(name string, inv tabletrail.Invitation) *tabletrail.DB {
	w.Helper()
	return w.openAs(name, name, func(dir string) (*tabletrail.DB, error) {
		return tabletrail.Join(w.Context(), inv, dir, tabletrail.JoinOptions{})
	})
}

// wantAllProved wants no warning on any laptop, now or after all merges have been made again, and no name marked in a log.
func (w *world) wantAllProved() {
	w.Helper()
	for _, name := range slices.Sorted(maps.Keys(w.people)) {
		if warnings := w.sync(name).Warnings; len(warnings) > 0 {
			w.Errorf("%s is warned: %v", name, warnings)
		}
	}
	for _, name := range []string{"tom", "ben", "cy"} {
		if warnings := must.Get(w.db(name).VerifyNames(w.Context(), true)); len(warnings) > 0 {
			w.Errorf("%s finds: %v", name, warnings)
		}
		for c, err := range must.Get(w.db(name).State()).Log(w.Context(), "HEAD") {
			w.check(err)
			if c.Unproved {
				w.Errorf("on the copy of %s, %q of %s is unproved", name, c.Message, c.Author)
			}
		}
	}
}

// withProvedRegions is withRegions with names proved.
func withProvedRegions(t *testing.T, play func(*world)) string {
	t.Parallel()
	w := newProvedWorld(t, "rita")
	play(w)
	end := w.end()
	w.wantAllProved()
	return end
}

// eachOrSome returns the names of all of some stories in a long run, and otherwise those that are given.
func eachOrSome(stories map[string]func(*world), some ...string) []string {
	if long.Costly(0, 1) == 1 {
		return slices.Sorted(maps.Keys(stories))
	}
	return some
}

func TestTheStoriesEndAlikeWithNamesProved(t *testing.T) {
	for _, name := range eachOrSome(sameStories, "edits go up and down under their authors' names", "a curator in the region settles what the whole has held",
		"a national curator settles what a region has held", "work comes by a stick and a pull", "a sync that waits whole in a region is settled nationally") {
		t.Run(name, func(t *testing.T) {
			proved := withProvedRegions(t, sameStories[name])
			trusted := newWorld(t, false)
			sameStories[name](trusted)
			if end := trusted.end(); end != proved {
				t.Errorf("on full copies\n%s\n\nwith regions and names proved\n%s", end, proved)
			}
		})
	}
}

func TestWorkMeetsRowsOutsideItsRegionWithNamesProved(t *testing.T) {
	for _, name := range eachOrSome(borderStories, "a deletion that a pull has hidden waits") {
		t.Run(name, func(t *testing.T) { withProvedRegions(t, borderStories[name]) })
	}
}

func TestRandomDaysWithNamesProved(t *testing.T) {
	for seed := range uint64(long.Costly(1, 24)) {
		t.Run(fmt.Sprint("as on full copies ", seed), func(t *testing.T) {
			proved := withProvedRegions(t, func(w *world) { playDay(w, seed) })
			trusted := newWorld(t, false)
			playDay(trusted, seed)
			if end := trusted.end(); end != proved {
				t.Errorf("on full copies\n%s\n\nwith regions and names proved\n%s", end, proved)
			}
		})
		t.Run(fmt.Sprint("with moves ", seed), func(t *testing.T) { withProvedRegions(t, func(w *world) { playDayOfMoves(w, seed) }) })
	}
}
