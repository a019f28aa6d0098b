package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/base/keywrap"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/wire"
)

// In an encrypted world, thieves have some of the members' laptops. They send nothing, and see every byte that any host
// is ever sent. Curators revoke them, and race to make new keys. Once one has done so, no thief whom she knew to be revoked
// may get the key of anything that a later command writes to the home. No other laptop may ever lack a key.

const thieves = 4

var thiefKeys = keysFor("thief")[:thieves]

func thiefRow(n int) members.Row {
	return members.Row{Address: fmt.Sprint("thief", n, "@example.invalid"), Key: signature.KeyOf(thiefKeys[n]), Name: fmt.Sprint("Thief", n), Kind: members.Admitted}
}

func withThieves(ctx context.Context, data table.Snapshot) table.Snapshot {
	for n := range thieves {
		data = must.Get(members.Put(ctx, data, thiefRow(n)))
	}
	return data
}

// secrecy is what the world knows of its host keys.
type secrecy struct {
	// keys are all that laptops have drawn, by their ids. invited is what every invitation has of them.
	keys    map[string]hostKey
	invited members.Secret
	// latest is that of the last write to the home.
	latest  hostKey
	thieves [thieves]thief
}

type thief struct {
	// shutOut is when a curator first said so, if one has.
	shutOut time.Time
	// has are the keys that he can get, and mustLack those of later writes.
	has, mustLack []hostKey
}

// noteDrawn is told of all the bytes that a laptop draws. The lock must be held.
func (s *secrecy) noteDrawn(drawn []byte) {
	if len(drawn) != hostKeyBytes {
		return
	}
	key := hostKey(drawn)
	if s.keys == nil {
		s.keys = map[string]hostKey{}
		s.invited = members.Secret(fmt.Sprintf("%x", drawn))
		for n := range s.thieves {
			s.thieves[n].has = []hostKey{key}
		}
	}
	s.keys[key.id()] = key
}

// asStored returns a request as it reaches an encrypted host. What nobody writes is as a faulty member's laptop would send it.
func (w *World) asStored(from *process, q request) request {
	if from == nil {
		q.data = w.secrecy.latest.seal(q.name, q.data)
	}
	return q
}

// serveEncrypted applies a request to a host's stored files, and if that changes them, to their plain copies too. It returns
// the request as the auditor is to see it. The lock must be held.
func (w *World) serveEncrypted(from *process, q request) (request, answer) {
	h := w.hostOf(from)
	if from == nil && !q.writes() {
		return q, w.apply(h, h.files, q)
	}
	q = w.asStored(from, q)
	a := w.apply(h, h.stored, q)
	text, err := w.overhear(from, q)
	switch {
	case err != nil:
		w.failf("%s's %s of %s: %v", from, q.verb, q.name, err)
	case q.writes() && a.err == nil:
		must.Do(h.files.Delete(context.Background(), q.name))
		if q.verb != "delete" {
			must.Do(h.files.Put(context.Background(), q.name, text))
		}
	}
	q.data = text
	return q, a
}

// overhear shows a request to the thieves, and returns its data in the clear.
func (w *World) overhear(from *process, q request) (text []byte, err error) {
	s := &w.secrecy
	if len(q.data) == 0 {
		return nil, nil
	}
	if strings.HasPrefix(q.name, keysFolder) {
		return q.data, errors.Join(s.handOut(q.name, q.data), s.check())
	}
	text, key, err := unseal(s.keys, q.name, q.data)
	if from == nil || from.host != w.home || err != nil {
		return text, err
	}
	s.latest = key
	for n := range s.thieves {
		if t := &s.thieves[n]; !t.shutOut.IsZero() && from.began.After(t.shutOut) {
			w.result.Counts["keys: writes kept from a thief"]++
			if !slices.Contains(t.mustLack, key) {
				t.mustLack = append(t.mustLack, key)
			}
		}
	}
	return text, s.check()
}

// handOut gives each thief what he can get from a key file.
func (s *secrecy) handOut(name string, file []byte) error {
	r := wire.NewReader(file[len("TTKY\x01"):])
	maker := r.Text()
	wrapped := r.Raw(r.Count())
	terms, key, err := unseal(s.keys, name+" by "+maker, r.Raw(r.Count()))
	r = wire.NewReader(terms)
	r.Hash()
	keys := []hostKey{key}
	for range r.Count() {
		keys = append(keys, hostKey(r.Hash()))
	}
	for n := range s.thieves {
		if _, err := keywrap.Unwrap(wrapped, thiefKeys[n]); err == nil {
			s.thieves[n].has = append(s.thieves[n].has, keys...)
		}
	}
	return err
}

func (s *secrecy) check() error {
	for n, t := range s.thieves {
		if slices.ContainsFunc(t.has, func(key hostKey) bool { return slices.Contains(t.mustLack, key) }) {
			return fmt.Errorf("thief %d can read what was written after he was shut out", n)
		}
	}
	return nil
}

// encrypted returns a process's way to an encrypted host. A laptop takes its invitation the first time.
func (p *process) encrypted(b bucket.Bucket) (bucket.Bucket, error) {
	l := p.laptop
	invited := crypt.Invited{Pass: members.Secret(fmt.Sprintf("%x", invitationKeys[l.number].Seed()))}
	isNew := false
	p.world.locked(func() {
		invited.Keys = p.world.secrecy.invited
		isNew = !l.hasInvitation
	})
	if isNew {
		if err := crypt.Keep(p.repo, invited); err != nil {
			return nil, err
		}
		p.world.locked(func() { l.hasInvitation = l.hasInvitation || !p.fs.Crashed() })
	}
	return crypt.Wrap(b, p.repo, p.host.name, p)
}

// encryptHome has a laptop ask for that, before its first push.
func (l *Laptop) encryptHome() error {
	return l.run("remote add", func(_ context.Context, p *process) error {
		return p.repo.ChangeMetadata(func(n *repo.Metadata) error {
			n.Remotes[origin] = repo.Remote{Encrypted: true}
			return nil
		})
	})
}

// revokeThief is the deed of a curator who revokes one, lands that, and makes the new key.
func (c *chaos) revokeThief(l *Laptop, r *rand.Rand) {
	if l.branch != repo.MainBranch || c.Rules && !l.curates {
		c.workAndSync(l, r)
		return
	}
	row := thiefRow(r.IntN(thieves))
	row.Revoked = true
	_, _ = l.Sync()
	_ = l.edit("revoke", func(ctx context.Context, p *process, w *repo.Work, _ writes) error {
		person, err := members.RosterOf(w.Data).Person(row.Address)
		if !person.HasLaptop() || !w.Merge.IsZero() || !p.mayDecide(ctx, w) {
			return err
		}
		revoke := func(data table.Snapshot) (table.Snapshot, error) { return members.Put(ctx, data, row) }
		return w.CommitApart(ctx, p.sign(), revokePrefix+row.Address, revoke, history.Field{Tag: history.TagMembers})
	})
	_, _ = l.Sync()
	_ = l.renewKey()
}

// renewKey makes a new key if one is due. If that ends well, it has said that all whom its main has revoked are shut out.
func (l *Laptop) renewKey() error {
	return l.online("renew", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		if err := h.Fetch(ctx); err != nil {
			return err
		}
		if err := p.checkNames(ctx, checkNewNames); err != nil {
			return err
		}
		revoked, err := p.revokedThieves(ctx)
		if err != nil {
			return err
		}
		renewed, err := crypt.Renew(ctx, h, "")
		if err == nil {
			p.world.locked(func() { p.world.shutOut(revoked, renewed) })
		}
		return err
	})
}

// revokedThieves returns those whom the laptop's main has revoked, if it is a curator's there.
func (p *process) revokedThieves(ctx context.Context) (revoked []int, err error) {
	w, err := p.repo.View()
	if err != nil {
		return nil, err
	}
	trusted, _, err := audit.Trusted(ctx, w)
	author := p.sign().Author
	self, unread := trusted.Members.Person(members.Address(author))
	if !trusted.Trusts(author) || !self.MaySign(must.Get(p.repo.OwnKey())) {
		return nil, errors.Join(err, unread)
	}
	for n := range thieves {
		person, err := trusted.Members.Person(thiefRow(n).Address)
		if err != nil {
			return nil, err
		}
		if !person.HasLaptop() {
			revoked = append(revoked, n)
		}
	}
	return revoked, nil
}

// shutOut notes a curator's word. The lock must be held.
func (w *World) shutOut(revoked []int, renewed bool) {
	if renewed {
		w.note("keys: renewed", 0)
	}
	for _, n := range revoked {
		if t := &w.secrecy.thieves[n]; t.shutOut.IsZero() {
			t.shutOut = time.Now()
			w.note("keys: thieves shut out", dice(n))
		}
	}
}
