package standby

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/keywrap"
	"tabletrail/internal/bucket"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// The home has a file with the standby's bucket key for each admitted laptop and each unused invitation. Any laptop that has
// the key writes those of newcomers, since the declaration's checksum tells the true key from any other.

// errNoKey is why a newcomer's work has one copy.
var errNoKey = errors.New("this laptop has no key for it yet: an admitted laptop gets one once a colleague has synced")

// mostKeyFile is far above the size of a sealed key.
const mostKeyFile = 1 << 20

func textOf(key dial.Key) []byte {
	text, _ := json.Marshal(key) // it has only text
	return text
}

// sumOf returns a declaration's KeySum.
func sumOf(key dial.Key) format.Digest {
	if key == (dial.Key{}) {
		return format.Digest{}
	}
	return format.Checksum(textOf(key))
}

func keysFolder(d format.Declaration) string { return "standby/" + d.KeySum.String() + "/" }

func lacksKey(d format.Declaration, stored repo.Remote) bool {
	return d.KeySum != format.Digest{} && stored.Key == ""
}

// SealedKey returns the key that is sealed for the members, which may be zero. It fails if the laptop has another.
func SealedKey(n *repo.Metadata) (dial.Key, error) {
	d := noteIn(n).Declared
	if d.KeySum == (format.Digest{}) {
		return dial.Key{}, nil
	}
	key, err := dial.KeyOf(n.Remotes[n.StandbyRemote()])
	if sumOf(key) != d.KeySum {
		return dial.Key{}, cmp.Or(err, errNoKey)
	}
	return key, nil
}

// withSealedKey returns a remote with the key that has been sealed for this laptop or for its invitation, if there is one.
func withSealedKey(ctx context.Context, r *repo.Repo, home *remote.Client, d format.Declaration, stored repo.Remote) (repo.Remote, error) {
	own, errOwn := r.SigningKey()
	invited, err := crypt.LastPass(r)
	if err := errors.Join(errOwn, err); err != nil {
		return stored, err
	}
	identities := []ed25519.PrivateKey{own}
	if pass, err := invited.Pass.Key(); err == nil {
		identities = append(identities, pass)
	}
	for _, identity := range identities {
		got, err := home.Bucket.Get(ctx, keysFolder(d)+string(signature.KeyOf(identity)), bucket.GetOptions{Length: mostKeyFile})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return stored, err
		}
		var key dial.Key
		if text, err := keywrap.Unwrap(got.Data, identity); err == nil && json.Unmarshal(text, &key) == nil && sumOf(key) == d.KeySum {
			return keepKey(stored, key)
		}
	}
	return stored, nil
}

func keepKey(stored repo.Remote, key dial.Key) (repo.Remote, error) {
	kept, _, err := dial.KeepKey(stored, key)
	if err != nil {
		return stored, fmt.Errorf("can't keep the key: %w", err)
	}
	return kept, nil
}

// seal gives the home a declaration's key for each member that lacks it, unless it was last sealed for these very members.
// It returns the new value of format.Copy.SealedFor. A laptop that has another key does nothing.
func seal(ctx context.Context, home *remote.Client, d format.Declaration, key dial.Key, sealedFor format.Digest) (format.Digest, error) {
	if key == (dial.Key{}) || sumOf(key) != d.KeySum {
		return sealedFor, nil
	}
	admitted, err := crypt.Admitted(ctx, home.Repo)
	sum := format.Checksum(fmt.Append(nil, home.Identity, d.KeySum, admitted))
	if sum == sealedFor || err != nil {
		return sealedFor, err
	}
	listing, err := home.Bucket.List(ctx, keysFolder(d))
	if err != nil {
		return sealedFor, err
	}
	has := map[string]bool{}
	for _, f := range listing.Files {
		has[f.Name] = true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(remote.MostRequests)
	for _, member := range admitted {
		if name := keysFolder(d) + string(member); !has[name] {
			group.Go(func() error {
				wrapped, err := keywrap.Wrap(textOf(key), []signature.Key{member})
				if err != nil { // its row has text that is nobody's key
					return nil //nolint:nilerr // one bad member can't keep the key from the rest
				}
				return home.Bucket.Put(ctx, name, wrapped)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return sealedFor, err
	}
	return sum, nil
}
