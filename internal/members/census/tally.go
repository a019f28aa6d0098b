package census

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	// note names the laptop's record of its tally.
	note = "census"
	// mostKeys bounds those that are remembered of one name.
	mostKeys = 16
)

// A sighting is the last work of one address.
type sighting struct {
	Name    string `json:"name"`
	Time    int64  `json:"time"`
	Version string `json:"version,omitempty"`
	// Keys have signed under that name, the latest last.
	Keys []signature.Key `json:"keys,omitempty"`
	// Since has when each of those first signed, if that is known.
	Since map[signature.Key]int64 `json:"since,omitempty"`
	// Regions has the one in which each of those first signed, unless that was the whole survey.
	Regions map[signature.Key]string `json:"regions,omitempty"`
}

// A tally is whose work main had at one head.
type tally struct {
	Head   chunk.Hash          `json:"head"`
	People map[string]sighting `json:"people"`

	graph  *history.Graph
	roster members.Roster
	prover *members.Prover
	shared map[chunk.Hash]*history.Ancestry
}

// arrived brings the laptop's tally up to date, and returns it.
func arrived(ctx context.Context, w *repo.Work, roster members.Roster) (*tally, error) {
	g := w.Repo.Graph
	t := &tally{People: map[string]sighting{}, graph: g, roster: roster, prover: newProver(g), shared: map[chunk.Hash]*history.Ancestry{}}
	var since *history.Commit
	found, err := w.Metadata.Recall(note, t)
	if found {
		since, err = g.Load(t.Head)
	}
	if err != nil {
		return nil, err
	}
	was := t.Head
	latest := map[string]*history.Commit{}
	err = w.EachArrival(ctx, since, func(arrival repo.Arrival) error { return t.add(arrival, latest) })
	for address, c := range latest {
		if err == nil {
			err = t.noteVersion(address, c)
		}
	}
	if err == nil && t.Head != was {
		_ = w.Repo.CacheMetadata(func(n *repo.Metadata) error { return n.Remember(note, t, t.Head) }) // it only saves time
	}
	return t, err
}

// newProver returns one that takes any exchange's word, since anybody can sign under any name too.
func newProver(g *history.Graph) *members.Prover {
	return members.NewProver(g).Heeding(members.AnyRelayer)
}

func isWork(c *history.Commit) bool {
	return len(c.Parents) > 0 && !c.IsLanders() && c.Holding() == nil
}

// add counts one move of main, and notes each address's latest commit.
func (t *tally) add(arrival repo.Arrival, latest map[string]*history.Commit) error {
	t.Head = arrival.Head.Hash
	commits, err := t.graph.Standing(arrival.Commits, arrival.Head)
	if err != nil {
		return err
	}
	t.prover = newProver(t.graph) // which would otherwise come to hold all of history
	if err := t.prover.Expect(commits); err != nil {
		return err
	}
	for _, c := range commits {
		if !isWork(c) {
			continue
		}
		address := members.Address(c.Author)
		last := t.People[address]
		last.Name = members.Name(c.Author)
		last.Time = cmp.Or(arrival.Time, c.Time.Unix())
		if err := t.addKeysOf(&last, c); err != nil {
			return err
		}
		t.People[address] = last
		latest[address] = c
	}
	return nil
}

// addKeysOf adds to a sighting the keys that a commit's signatures name, and that did make it.
func (t *tally) addKeysOf(s *sighting, c *history.Commit) error {
	for _, key := range t.prover.KeysNamed(c) {
		if slices.Contains(s.Keys, key) {
			continue
		}
		proof, err := t.prover.By(c, key)
		if err != nil {
			return err
		}
		if proof.Key == "" {
			continue
		}
		s.Keys = append(s.Keys[max(0, len(s.Keys)+1-mostKeys):], key)
		if s.Since == nil {
			s.Since = map[signature.Key]int64{}
		}
		s.Since[key] = c.Time.Unix()
		if c.IsLifted() {
			if s.Regions == nil {
				s.Regions = map[signature.Key]string{}
			}
			s.Regions[key] = c.Lifting().Region
		}
		maps.DeleteFunc(s.Regions, func(key signature.Key, _ string) bool { return !slices.Contains(s.Keys, key) })
		maps.DeleteFunc(s.Since, func(key signature.Key, _ int64) bool { return !slices.Contains(s.Keys, key) })
	}
	return nil
}

func (t *tally) noteVersion(address string, c *history.Commit) error {
	person, err := t.roster.Person(address)
	if err != nil {
		return err
	}
	proof, err := t.prover.ByAnyone(c, person)
	last := t.People[address]
	last.Version = proof.Version
	t.People[address] = last
	return err
}

// landed returns what a shared head has.
func (t *tally) landed(shared *history.Commit) *history.Ancestry {
	if t.shared[shared.Hash] == nil {
		t.shared[shared.Hash] = t.graph.Ancestry(shared)
	}
	return t.shared[shared.Hash]
}

// addUnlanded counts work that main lacks. Its own time stands for when it arrived. That counts only if its name
// is proved, or if nobody has a key under that name.
func (t *tally) addUnlanded(commits []*history.Commit) error {
	if err := t.prover.Expect(commits); err != nil {
		return err
	}
	for _, c := range slices.DeleteFunc(commits, func(c *history.Commit) bool { return !isWork(c) }) {
		address := members.Address(c.Author)
		person, err := t.roster.Person(address)
		if err != nil {
			return err
		}
		proof, err := t.prover.ByAnyone(c, person)
		last := t.People[address]
		if err == nil {
			err = t.addKeysOf(&last, c)
		}
		if err != nil {
			return err
		}
		if _, listed := person.Row(proof.Key); (listed || len(person.Laptops()) == 0) && c.Time.Unix() > last.Time {
			last = sighting{Name: members.Name(c.Author), Time: c.Time.Unix(), Version: proof.Version, Keys: last.Keys, Since: last.Since, Regions: last.Regions}
		}
		t.People[address] = last
	}
	return nil
}
