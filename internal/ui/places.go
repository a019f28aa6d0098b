package ui

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail"
)

// A place is a remote: the survey's home, or a carrier such as a crew's stick. It is neither until it has been reached.
type place struct {
	Name      string `json:"name"`
	URL       string `json:"url"`
	Endpoint  string `json:"endpoint"`
	Home      bool   `json:"home"`
	Carrier   bool   `json:"carrier"`
	Standby   bool   `json:"standby"`
	Reached   bool   `json:"reached"`
	HasKey    bool   `json:"has_key"`
	Encrypted bool   `json:"encrypted"`
}

func placesOf(state *tabletrail.State) []place {
	places := []place{}
	for _, r := range state.Remotes() {
		places = append(places, place{
			Name: r.Name, URL: r.URL, Endpoint: r.Endpoint, Home: r.Home, Carrier: r.Carrier, Standby: r.Standby,
			Reached: r.Reached, HasKey: r.HasKey, Encrypted: r.Encrypted,
		})
	}
	return places
}

// mainPlace names the remote that a plain sync goes to: the home if this laptop has it, or else origin.
func mainPlace(remotes []tabletrail.Remote) string {
	for _, r := range remotes {
		if r.Home {
			return r.Name
		}
	}
	return tabletrail.Origin
}

// remoteFor returns the remote to name in a sync with a place. One that names none turns to the standby if the home is silent.
func remoteFor(db *tabletrail.DB, place string) string {
	remotes, _ := db.Remotes() // the sync meets that error
	if place == db.UsualRemote() && slices.ContainsFunc(remotes, func(r tabletrail.Remote) bool { return r.Standby && r.Name != place }) {
		return ""
	}
	return place
}

// errEmptyFolder wraps ErrUnreachable, since a drive that isn't plugged in may leave an empty folder in its place.
var errEmptyFolder = fmt.Errorf("%w: its folder is empty", tabletrail.ErrUnreachable)

// isEmptyFolder reports whether a remote that has been reached before is now a folder with nothing in it.
func isEmptyFolder(remotes []tabletrail.Remote, name string) bool {
	i := slices.IndexFunc(remotes, func(r tabletrail.Remote) bool { return r.Name == name && r.Reached })
	if i < 0 {
		return false
	}
	entries, err := os.ReadDir(remotes[i].URL)
	return err == nil && len(entries) == 0
}

// addPlace adds a remote beside the first. What it is to the survey shows with the first sync.
func addPlace(ctx context.Context, db *tabletrail.DB, in struct {
	Name       string
	MakeFolder bool
	address
}) (nothing, error) {
	name := strings.TrimSpace(in.Name)
	if name == "" {
		return nothing{}, errors.New("give it a name")
	}
	if folder := unquoted(in.Remote); filepath.IsAbs(folder) && !in.MakeFolder && wouldBeMade(folder) {
		return nothing{}, fmt.Errorf("there is no folder %s. Correct the address, or press the button again to make that folder", folder)
	}
	return nothing{}, in.addAs(ctx, db, name)
}

// wouldBeMade reports whether a sync would make a folder, since it is missing and the one above it is there.
func wouldBeMade(folder string) bool {
	_, own := os.Stat(folder)
	_, above := os.Stat(filepath.Dir(filepath.Clean(folder)))
	return errors.Is(own, os.ErrNotExist) && above == nil
}

func forgetPlace(_ context.Context, db *tabletrail.DB, in struct{ Name string }) (nothing, error) {
	return nothing{}, db.RemoveRemote(in.Name)
}

// nameHome answers which of an older survey's remotes is its home.
func nameHome(ctx context.Context, db *tabletrail.DB, in struct{ Name string }) (nothing, error) {
	return nothing{}, db.SetHome(ctx, in.Name, tabletrail.HomeOptions{})
}

// pull brings a carrier's work to this laptop with its clashes, since no curator works there, or a Branch that was rescued.
func pull(ctx context.Context, db *tabletrail.DB, in struct{ Name, Branch string }) (tabletrail.MergeResult, error) {
	return db.Pull(ctx, in.Name, in.Branch)
}
