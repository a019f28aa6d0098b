package crypt

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/keywrap"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// ringNote names the laptop's record of its ring. That is wrapped for the laptop's own key, so a copy of the database's
// folder gives no host key away. The file of each of the newest keys is a record under its own name.
const ringNote = "host keys"

// A ring is the host keys that a laptop has.
type ring struct {
	// Survey is the first commit of the survey that they are for.
	Survey chunk.Hash
	// Keys are all that key files have given it, in the order in which they came.
	Keys []hostKey
	// Newest are those that no later one holds. The laptop writes with the first.
	Newest []hostKey
	// AtHome is the latest that it has seen on the home's manifest, and has followed. It is zero at first.
	AtHome hostKey
	// Invited is what it has from invitations, which serves only to open key files.
	Invited []Invited
}

// Invited is what an invitation has for an encrypted host. Either part may be empty.
type Invited struct {
	// Keys are the host keys of its day, with spaces between. Pass opens those that are made before its laptop is listed.
	Keys, Pass members.Secret
}

func (invited Invited) keys() (keys []hostKey) {
	for text := range strings.FieldsSeq(string(invited.Keys)) {
		var key hostKey
		if key.UnmarshalText([]byte(text)) == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// KeyID returns the id of the newest of the keys, or nil. The invitation's row records it, so that curators can tell whether
// the invitation opens the host as it is now.
func (invited Invited) KeyID() []byte {
	keys := invited.keys()
	if len(keys) == 0 {
		return nil
	}
	id := keys[len(keys)-1].id()
	return id[:]
}

// loadRing returns a laptop's. One that is damaged or is another laptop's counts as empty, since key files fill it again.
func loadRing(r *repo.Repo, notes *repo.Metadata) (*ring, error) {
	var wrapped []byte
	if found, err := notes.Recall(ringNote, &wrapped); chunk.IsDamage(err) || !found && err == nil {
		return &ring{}, nil
	} else if err != nil {
		return nil, err
	}
	own, err := r.SigningKey()
	if err != nil {
		return nil, err
	}
	held := &ring{}
	if text, err := keywrap.Unwrap(wrapped, own); err == nil {
		return held, json.Unmarshal(text, held)
	}
	return held, nil
}

func ringOf(r *repo.Repo) (*ring, *repo.Metadata, error) {
	notes, err := r.Metadata()
	if err != nil {
		return nil, nil, err
	}
	held, err := loadRing(r, notes)
	return held, notes, err
}

// changeRing changes a laptop's ring in one durable step.
func changeRing(r *repo.Repo, change func(*ring, *repo.Metadata) error) error {
	own, err := r.OwnKey()
	if err != nil {
		return err
	}
	return r.ChangeMetadata(func(notes *repo.Metadata) error {
		held, err := loadRing(r, notes)
		if err != nil {
			return err
		}
		if err := change(held, notes); err != nil {
			return err
		}
		text, _ := json.Marshal(held) // it has only plain values
		wrapped, err := keywrap.Wrap(text, []signature.Key{own})
		if err != nil {
			return err
		}
		return notes.Remember(ringNote, wrapped)
	})
}

// add takes in a grant. It is the one to write with only if it holds the key that was.
func (held *ring) add(g *grant, notes *repo.Metadata) error {
	if slices.Contains(held.Keys, g.key) {
		return nil
	}
	held.Survey = g.survey
	held.Keys = g.addedTo(held.Keys)
	isReplaced := func(key hostKey) bool { return slices.Contains(g.earlier, key) }
	if len(held.Newest) > 0 && isReplaced(held.Newest[0]) {
		held.Newest = slices.Insert(held.Newest, 0, g.key)
	} else {
		held.Newest = append(held.Newest, g.key)
	}
	for _, key := range held.Newest {
		if isReplaced(key) {
			notes.Forget(key.id().fileName())
		}
	}
	held.Newest = slices.DeleteFunc(held.Newest, isReplaced)
	return notes.Remember(g.key.id().fileName(), g.file)
}

// given returns the keys that invitations have brought.
func (held *ring) given() (keys []hostKey) {
	for _, invited := range held.Invited {
		keys = append(keys, invited.keys()...)
	}
	return keys
}

// unlock returns the key of a key file, if an invitation has brought it, or it is wrapped for this laptop or a pass of its.
func (held *ring) unlock(f keyFile, own ed25519.PrivateKey) (hostKey, bool) {
	for _, key := range held.given() {
		if key.id() == f.id {
			return key, true
		}
	}
	identities := []ed25519.PrivateKey{own}
	for _, invited := range held.Invited {
		if pass, err := invited.Pass.Key(); err == nil {
			identities = append(identities, pass)
		}
	}
	for _, identity := range identities {
		if secret, err := keywrap.Unwrap(f.wrapped, identity); err == nil && len(secret) == len(hostKey{}) {
			return hostKey(secret), true
		}
	}
	return hostKey{}, false
}

// grantOf returns that of one of the newest keys, or nil if the laptop's copy of its file is gone.
func grantOf(notes *repo.Metadata, key hostKey) (*grant, error) {
	var file []byte
	if _, err := notes.Recall(key.id().fileName(), &file); err != nil && !chunk.IsDamage(err) {
		return nil, err
	}
	f, isSigned := decodeKeyFile(key.id(), file)
	g, opens := f.open(key)
	if !isSigned || !opens {
		return nil, nil
	}
	g.file = file
	return g, nil
}

// grants returns those of the newest keys, in order. One whose file is gone is taken to hold all keys, and to be nobody's.
func (held *ring) grants(notes *repo.Metadata) (all []*grant, err error) {
	for _, key := range held.Newest {
		g, err := grantOf(notes, key)
		if err != nil {
			return nil, err
		}
		if g == nil {
			g = &grant{key: key, earlier: held.Keys}
		}
		all = append(all, g)
	}
	return all, nil
}

// Keep adds to a laptop's ring what an invitation has. If that has host keys, the laptop sends no more work in the clear.
func Keep(r *repo.Repo, invited Invited) error {
	if invited == (Invited{}) {
		return nil
	}
	return changeRing(r, func(held *ring, notes *repo.Metadata) error {
		notes.Encrypted = notes.Encrypted || invited.Keys != ""
		if !slices.Contains(held.Invited, invited) {
			held.Invited = append(held.Invited, invited)
		}
		return nil
	})
}

// DropPass is for a laptop that is admitted without an invitation. Revoking it may leave that invitation unused, and so
// among those for which new keys are wrapped.
func DropPass(r *repo.Repo, pass members.Secret) error {
	return changeRing(r, func(held *ring, _ *repo.Metadata) error {
		for i := range held.Invited {
			if held.Invited[i].Pass == pass {
				held.Invited[i].Pass = ""
			}
		}
		return nil
	})
}

// mostInvitedKeys bounds the keys in an invitation. All but the newest serve only to join from a stick that has not heard of it.
const mostInvitedKeys = 64

// ForInvitation returns the host keys that an invitation carries.
func ForInvitation(r *repo.Repo) (members.Secret, error) {
	held, _, err := ringOf(r)
	if err != nil {
		return "", err
	}
	if len(held.Newest) == 0 {
		return "", fmt.Errorf("%w: sync first", ErrNoKey)
	}
	current := held.Newest[0]
	others := slices.DeleteFunc(held.Keys, func(key hostKey) bool { return key == current })
	var texts []string
	for _, key := range append(others[max(len(others)+1-mostInvitedKeys, 0):], current) {
		text, _ := key.MarshalText() // it never fails
		texts = append(texts, string(text))
	}
	return members.Secret(strings.Join(texts, " ")), nil
}

// LastPass returns that of the last invitation which a laptop has taken, if any. A region's keys may be wrapped for it too.
func LastPass(r *repo.Repo) (last Invited, err error) {
	held, _, err := ringOf(r)
	for i := 0; err == nil && i < len(held.Invited); i++ {
		last.Pass = cmp.Or(held.Invited[i].Pass, last.Pass)
	}
	return last, err
}
