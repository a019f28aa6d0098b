package dial

import (
	"context"
	"fmt"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/base/userdir"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Key is a person's for one host. It is kept in their own settings folder, and the database has only the file's name.
type Key = open.Key

// keptKey is that file. It names the host, so that no database can have the key sent to another.
type keptKey struct {
	URL      string `json:"url"`
	Endpoint string `json:"endpoint,omitempty"`
	Key      Key    `json:"key"`
}

func keyFile(name string) string { return "keys/" + chunk.Sum([]byte(name)).String()[:32] }

// KeyOf returns the key that is kept for a remote, which is zero if this user has none.
func KeyOf(stored repo.Remote) (Key, error) {
	if stored.Key == "" {
		return Key{}, nil
	}
	var kept keptKey
	if _, err := userdir.Read(keyFile(stored.Key), &kept); err != nil || !isHomeOrRegion(stored.URL, kept.URL) || kept.Endpoint != stored.Endpoint {
		return Key{}, err
	}
	return kept.Key, nil
}

// KeepKey stores a key, unless it is zero, and returns the remote with its name. If that remote is not saved, call undo.
func KeepKey(stored repo.Remote, key Key) (_ repo.Remote, undo func(), err error) {
	stored.Key = ""
	if key == (Key{}) {
		return stored, func() {}, nil
	}
	stored.Key = chunk.Sum(fmt.Appendf(nil, "%q %q %q", stored.URL, stored.Endpoint, key.ID)).Short()
	file := keyFile(stored.Key)
	var earlier keptKey
	had, _ := userdir.Read(file, &earlier) // a damaged one is replaced
	undo = func() {
		if had {
			_ = userdir.Write(file, earlier)
		} else {
			_ = userdir.Remove(file)
		}
	}
	return stored, undo, userdir.Write(file, keptKey{stored.URL, stored.Endpoint, key})
}

// ForgetKey removes a remote's key from this computer.
func ForgetKey(stored repo.Remote) error {
	if stored.Key == "" {
		return nil
	}
	return userdir.Remove(keyFile(stored.Key))
}

// openStored opens a remote with its key, if it has one.
func openStored(ctx context.Context, stored repo.Remote, stats *bucket.Stats, isFilled bool) (bucket.Bucket, error) {
	key, err := KeyOf(stored)
	if err == nil && key == (Key{}) && stored.Key != "" {
		if other, _ := open.KeyInEnvironment(stored.URL); other.Secret == "" {
			err = fmt.Errorf("you have no key for %s on this computer, since keys are not copied with a database's folder", stored.URL)
		}
	}
	if err != nil {
		return nil, remedy.NewKey.For(err, ": use your invitation again")
	}
	if err := checkChosen(ctx, stored, key); err != nil {
		return nil, err
	}
	return open.Open(ctx, stored.URL, open.Options{Endpoint: stored.Endpoint, Key: key, Stats: stats, Existing: isFilled})
}

// A Visitor looks at hosts, and keeps nothing. It reads an encrypted one with the keys of a copy and of an invitation,
// either of which may be missing.
type Visitor struct {
	Repo    *repo.Repo
	Invited crypt.Invited
}

func (v Visitor) open(ctx context.Context, stored repo.Remote, key Key) (bucket.Bucket, error) {
	files, err := open.Open(ctx, stored.URL, open.Options{Endpoint: stored.Endpoint, Key: key})
	return crypt.Peek(files, v.Repo, v.Invited), err
}

// Try is remote.Holds for a remote that need not be stored, and a key that need not be kept.
func (v Visitor) Try(ctx context.Context, stored repo.Remote, key Key, identities ...format.ID) error {
	if err := checkChosen(ctx, stored, key); err != nil {
		return err
	}
	b, err := v.open(ctx, stored, key)
	if err != nil {
		return err
	}
	return remote.Holds(ctx, b, identities...)
}

// Peek is remote.Peek for such a remote.
func (v Visitor) Peek(ctx context.Context, stored repo.Remote, key Key) (*format.Manifest, error) {
	b, err := v.open(ctx, stored, key)
	if err != nil {
		return nil, err
	}
	return remote.Peek(ctx, b)
}

// IsHome reports whether a host, whose manifest Peek has returned, is its survey's home.
func (v Visitor) IsHome(ctx context.Context, stored repo.Remote, key Key, m *format.Manifest) (bool, error) {
	b, err := v.open(ctx, stored, key)
	if !m.NamesItself() || err != nil {
		return false, err
	}
	return remote.IsHome(ctx, b, placeOf(ctx, stored), m)
}

// PeekAgain is Peek at the address that a remote already has, whose endpoint an invitation may have named.
func (v Visitor) PeekAgain(ctx context.Context, stored repo.Remote, key Key) (*format.Manifest, error) {
	if err := checkChosen(ctx, stored, key); err != nil {
		return nil, err
	}
	return v.Peek(ctx, stored, key)
}

// checkChosen refuses to show the user's own token to an endpoint that somebody else has named.
func checkChosen(ctx context.Context, stored repo.Remote, key Key) error {
	if !stored.Unchosen || key != (Key{}) {
		return nil
	}
	variable := open.WouldShowToken(ctx, stored.URL, stored.Endpoint)
	if variable == "" {
		return nil
	}
	return fmt.Errorf("the invitation has no key, and your own credentials would go to the endpoint that it names, %s. "+
		"If you trust that host with them, put its address in %s. If not, unset them", withoutLogin.ReplaceAllString(stored.Endpoint, ""), variable)
}

// RegionsFolder has, under a survey's home, the host of each region.
const RegionsFolder = "regions"

// isHomeOrRegion reports whether an address is a home's, or that of one of its regions.
func isHomeOrRegion(url, home string) bool {
	region, isBelow := strings.CutPrefix(url, strings.TrimSuffix(home, "/")+"/"+RegionsFolder+"/")
	return url == home || isBelow && !strings.ContainsAny(region, "/.")
}
