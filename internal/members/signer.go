package members

import (
	"crypto/ed25519"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/chunk"
)

// A Signer signs each commit as it is written. So a key signs what its laptop made, and nothing that came from elsewhere.
type Signer struct {
	// Key returns the user's. Where it fails, commits go unsigned.
	Key func() (ed25519.PrivateKey, error)
	// Version is the program's.
	Version string
}

// Sign enters in the graph's book a signature of a commit that has these tables. If its parent has one of the same
// key, the new one covers that run too, and is sent in its place.
func (s Signer) Sign(g *history.Graph, c *history.Commit, data table.Snapshot) error {
	if c.IsLanders() && data.Catalog.Table(table.KeysTable) == nil { // it is nobody's work, and nobody checks it
		return nil
	}
	private, _ := s.Key() // if names are proved, the commit then comes with a warning
	if private == nil {
		return nil
	}
	key := signature.KeyOf(private)
	person, err := RosterOf(data).Person(Address(c.Author))
	if err != nil {
		return err
	}
	made := signature.Signature{Commit: c.Hash, Run: 1, Version: s.Version}
	_, listed := person.Row(key)
	mayListIt := !c.IsLanders() && !c.ChangeAt(data.Catalog.Position(table.KeysTable)).IsZero() // others don't know it yet
	if !listed || mayListIt {
		made.Key = key
	}
	before, err := ownRunBefore(g, c, key)
	if err != nil {
		return err
	}
	if before.Key == made.Key && before.Run < signature.LongestRun {
		made.Run += before.Run
	}
	g.Signatures.Add(c.Height, signature.Entry{Signature: made.Signed(private), Own: true})
	return nil
}

// ownRunBefore returns the signature that a key made of a commit's only parent, under the same name, or else the zero value.
func ownRunBefore(g *history.Graph, c *history.Commit, key signature.Key) (signature.Signature, error) {
	if len(c.Parents) != 1 {
		return signature.Signature{}, nil
	}
	parent, err := g.Load(c.Parents[0])
	if err != nil || parent.Author != c.Author {
		return signature.Signature{}, err
	}
	entries, err := g.Signatures.On(parent.Height, parent.Hash)
	for _, e := range entries {
		if e.Own && e.IsBy(key) {
			return e.Signature, nil
		}
	}
	return signature.Signature{}, err
}

// ToSend returns, by commit, the signatures that go with some commits, which are given oldest first. If they go to
// main at home, it leaves out those of this laptop's that a later one covers. From anywhere else, others may take an
// earlier commit on without the later.
func ToSend(g *history.Graph, commits []*history.Commit, toMain bool) (map[chunk.Hash][]signature.Signature, error) {
	sent := map[chunk.Hash][]signature.Signature{}
	covered := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		entries, err := g.Signatures.On(c.Height, c.Hash)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if toMain && e.Own && e.Run > 1 {
				covered[c.Parents[0]] = true
			}
			if (!e.Own || !covered[c.Hash]) && !slices.Contains(sent[c.Hash], e.Signature) {
				sent[c.Hash] = append(sent[c.Hash], e.Signature)
			}
		}
	}
	return sent, nil
}

// Receive enters a signature's chunk in the graph's book. It passes over one that can't be read, or whose commit is not here.
func Receive(g *history.Graph, data []byte) {
	s, err := signature.Decode(data)
	if err != nil {
		return
	}
	if c, err := g.Load(s.Commit); err == nil {
		g.Signatures.Add(c.Height, signature.Entry{Signature: s})
	}
}
