package hosts_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// An arrival has Ana come to an address, and returns what opens her laptop once the home has left that.
type arrival func(t *testing.T, office apitest.Person, address string) func() apitest.Person

func invitationTo(office apitest.Person, address string) tabletrail.Invitation {
	inv := must.Get(office.DB.Invite(office.Context(), tabletrail.InviteOptions{Person: "Ana <ana@example.org>", URL: address}))
	office.SyncWith("origin")
	return inv
}

func joinAs(t *testing.T, inv tabletrail.Invitation, want error) apitest.Person {
	dir := t.TempDir()
	db, err := tabletrail.Join(t.Context(), inv, dir, tabletrail.JoinOptions{})
	if !errors.Is(err, want) {
		t.Fatalf("joining gave %v, want %v", err, want)
	}
	if err != nil {
		db = must.Get(tabletrail.Open(dir))
	}
	t.Cleanup(func() { must.Do(db.Close()) })
	return apitest.Person{T: t, DB: db}
}

var arrivals = map[string]arrival{
	"named": func(t *testing.T, _ apitest.Person, address string) func() apitest.Person {
		ana := apitest.CloneAs(t, "ana", address, "")
		ana.NameAddress("origin")
		ana.WantRole("origin", true)
		return func() apitest.Person { return ana }
	},
	"invited": func(t *testing.T, office apitest.Person, address string) func() apitest.Person {
		ana := joinAs(t, invitationTo(office, address), nil)
		ana.WantRole("origin", true)
		return func() apitest.Person { return ana }
	},
	"joins late": func(t *testing.T, office apitest.Person, address string) func() apitest.Person {
		inv := invitationTo(office, address)
		return func() apitest.Person { return joinAs(t, inv, tabletrail.ErrClosed) }
	},
}

func restoreAt(office apitest.Person, address string, isNamedFirst bool) {
	must.Do(office.DB.ChangeRemote(office.Context(), "origin", tabletrail.RemoteChange{URL: &address}))
	if isNamedFirst {
		office.NameAddress("origin")
		must.Get(office.DB.RecoverRemote(office.Context(), "origin"))
		office.WantRole("origin", true)
	}
	must.Do(office.DB.SetHome(office.Context(), "origin", tabletrail.HomeOptions{Force: true}))
}

// departures make a copy of the home the new one.
var departures = map[string]func(office apitest.Person, address string){
	"moved": func(office apitest.Person, address string) {
		office.AddRemote("new", address)
		must.Do(office.DB.SetHome(office.Context(), "new", tabletrail.HomeOptions{}))
	},
	"restored":           func(office apitest.Person, address string) { restoreAt(office, address, false) },
	"named and restored": func(office apitest.Person, address string) { restoreAt(office, address, true) },
}

func TestNoWordForAnAddressOutlastsItsNaming(t *testing.T) {
	for how, arrive := range arrivals {
		for why, depart := range departures {
			t.Run(how+", "+why, func(t *testing.T) {
				old, next := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
				office := apitest.Founder(t, old, "")
				comeBack := arrive(t, office, old)
				office.SyncWith("origin")
				must.Do(os.CopyFS(next, os.DirFS(old)))
				depart(office, next)
				must.Do(errors.Join(os.RemoveAll(old), os.CopyFS(old, os.DirFS(next))))

				ana := comeBack()
				_, errFetch := ana.DB.Fetch(t.Context(), "")
				_, errSync := ana.DB.Sync(t.Context(), tabletrail.SyncOptions{})
				if !errors.Is(errFetch, tabletrail.ErrClosed) || !errors.Is(errSync, tabletrail.ErrClosed) {
					t.Errorf("at the mirror, a fetch gave %v, and a sync with no work %v", errFetch, errSync)
				}
				wantClosed(ana, "origin")
				must.Do(ana.DB.ChangeRemote(t.Context(), "origin", tabletrail.RemoteChange{URL: &next}))
				ana.WantRole("origin", true)
			})
		}
	}
}

func TestAnInvitationCountsUnderALaterNamingIfItWasMadeThen(t *testing.T) {
	dir := t.TempDir()
	first := filepath.Join(dir, "first")
	second := filepath.Join(dir, "second")
	third := filepath.Join(dir, "third")
	office := apitest.Founder(t, first, "")
	must.Do(os.CopyFS(second, os.DirFS(first)))
	restoreAt(office, second, false)
	office.AddRemote("old", first)
	must.Get(office.DB.Fetch(t.Context(), "old"))
	if _, err := office.DB.Invite(t.Context(), tabletrail.InviteOptions{Person: "Ben", Remote: "old"}); !errors.Is(err, tabletrail.ErrClosed) {
		t.Errorf("an invitation to the former home gave %v", err)
	}
	inv := invitationTo(office, third)
	must.Do(os.Rename(second, third))
	joinAs(t, inv, nil).WantRole("origin", true)
}
