// Package dial joins the remotes that a database has stored to the real buckets that they name.
package dial

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/bucket"
	folders "tabletrail/internal/bucket/folder"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Host opens a remote by name. Traffic is counted in stats, unless it is nil. With TABLETRAIL_TRACE set, each step of
// the protocol is told on standard error. That is off since the lines mean nothing to field staff, and gains no speed.
// Set it to see where a sync waits, as journal/catching-up.md does.
func Host(ctx context.Context, r *repo.Repo, name string, stats *bucket.Stats) (*remote.Client, error) {
	return host(ctx, r, name, stats, false)
}

// ToRecover is Host, but takes a folder that is there and empty for an emptied host, and not for an unplugged drive.
func ToRecover(ctx context.Context, r *repo.Repo, name string) (*remote.Client, error) {
	return host(ctx, r, name, nil, true)
}

func host(ctx context.Context, r *repo.Repo, name string, stats *bucket.Stats, mayBeEmptied bool) (*remote.Client, error) {
	if err := r.Writable(); err != nil { // before the host is changed
		return nil, err
	}
	stored, err := Stored(r, name)
	if err == nil {
		err = refuseFormerEndpoint(ctx, name, stored)
	}
	if err == nil && !stored.Emptied && LooksEmptied(stored) {
		err = noteEmptied(r, name)
	}
	if err != nil {
		return nil, err
	}
	isFilled := !stored.Branches.IsZero()
	if mayBeEmptied && open.IsFolder(stored.URL) {
		_, err := os.Stat(stored.URL)
		isFilled = isFilled && err != nil
	}
	files, err := openStored(ctx, stored, stats, isFilled)
	if err != nil {
		return nil, err
	}
	b, err := crypt.Wrap(files, r, name, nil)
	if err != nil {
		return nil, err
	}
	options := placeOf(ctx, stored)
	if os.Getenv("TABLETRAIL_TRACE") != "" {
		options.Trace = newTrace()
	}
	return remote.New(r, name, b, options)
}

// refuseFormerEndpoint is for a remote that an earlier release reached by a variable, which then won over its own endpoint.
// That may be of a server which has been retired.
func refuseFormerEndpoint(ctx context.Context, name string, stored repo.Remote) error {
	if stored.Endpoint == "" || stored.Environment == "" {
		return nil
	}
	noted, _, _ := strings.Cut(stored.Environment, " ")
	if open.IsAmong(noted, stored.Endpoint) || !open.IsAmong(noted, open.ConfiguredEndpoint(ctx, stored.URL, open.Options{})) {
		return nil
	}
	return fmt.Errorf("%s was last reached at %s, by a variable, but its own endpoint %s now wins over that: set the remote's endpoint to the first, or unset the variable",
		name, noted, stored.Endpoint)
}

// LooksEmptied reports whether a remote is a folder that had a survey, and is now there with nothing in it.
func LooksEmptied(stored repo.Remote) bool {
	if !open.IsFolder(stored.URL) || stored.Branches.IsZero() {
		return false
	}
	entries, err := os.ReadDir(stored.URL)
	return len(entries) == 0 && err == nil
}

func noteEmptied(r *repo.Repo, name string) error {
	return r.ChangeMetadata(func(notes *repo.Metadata) error {
		if stored, ok := notes.Remotes[name]; ok {
			stored.Emptied = true
			notes.Remotes[name] = stored
		}
		return nil
	})
}

// Stored returns the remote with a name.
func Stored(r *repo.Repo, name string) (repo.Remote, error) {
	notes, err := r.Metadata()
	if err != nil {
		return repo.Remote{}, err
	}
	stored, ok := notes.Remotes[name]
	switch {
	case ok:
		return stored, nil
	case len(notes.Remotes) > 0:
		return stored, fmt.Errorf("there is no remote %s: this copy has %s", name, strings.Join(slices.Sorted(maps.Keys(notes.Remotes)), ", "))
	default:
		return stored, remedy.AddRemote.About(name, fmt.Errorf("there is no remote %s", name), ": add it first")
	}
}

// IsRedirected reports whether variables or a profile give a remote another address than it had when it was last reached.
func IsRedirected(ctx context.Context, stored repo.Remote) bool {
	return placeOf(ctx, stored).Environment != stored.Environment
}

// FolderClock tells the time at a folder. Tests that play several days replace it.
var FolderClock = folders.Now

// placeOf returns the options that say where a host is.
func placeOf(ctx context.Context, stored repo.Remote) remote.Options {
	if open.IsFolder(stored.URL) {
		isAt := func(address string) bool { return isSameFolder(address, stored.URL) }
		clock := func() time.Time { return FolderClock(stored.URL) }
		advance := func(to int64) int64 { return folders.Advance(stored.URL, to) }
		return remote.Options{Address: stored.URL, IsAt: isAt, Invited: format.ParseID(stored.Invited), Clock: clock, Advance: advance}
	}
	kept, _ := KeyOf(stored) // opening the bucket tells of an error
	endpoint := open.ConfiguredEndpoint(ctx, stored.URL, open.Options{Endpoint: stored.Endpoint, Key: kept})
	endpoint = withoutLogin.ReplaceAllString(endpoint, "")
	account := ""
	if strings.HasPrefix(stored.URL, "az://") { // a container's name is unique only in its account
		key, _ := open.KeyInEnvironment(stored.URL)
		account = cmp.Or(kept.ID, key.ID)
	}
	o := remote.Options{Address: stored.URL, Environment: strings.TrimSpace(endpoint + " " + account)}
	if stored.Environment == strings.TrimSpace(stored.Endpoint+" "+account) && endpoint == "" {
		o.Environment = stored.Environment // before format 6, a variable that repeated the endpoint was noted too
	}
	if server := strings.TrimSpace(cmp.Or(endpoint, stored.Endpoint) + " " + account); server != "" {
		o.Address += remote.ServerMark + server
	}
	o.IsAt = func(address string) bool { return isSameBucket(o.Address, address) }
	if endpoint == "" { // or else the address is not the invitation's
		o.Invited = format.ParseID(stored.Invited)
	}
	return o
}

// withoutLogin matches a user's name and password in an endpoint, which must not reach the manifest.
var withoutLogin = regexp.MustCompile(`[^/,]*@`)
