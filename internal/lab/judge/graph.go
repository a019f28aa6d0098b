package judge

import (
	"cmp"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/lab/judge/ledger"
)

// These start the messages of commits that the product makes.
const (
	firstOfSplit  = "Hold back "
	secondOfSplit = "Held for review: "
	joinsHeldRows = "Go on with work that waits"
	rejection     = "Reject: "
	takesOutSome  = "Take out "
	takesOutAll   = "Take out work "
	keepsOthers   = "Keep the work that "
	joins         = "Join the survey"
	cleanReview   = "Review the work"
)

var landersMerge = regexp.MustCompile(`^Merge \d+ syncs? into `)

// A Graph answers questions of ancestry. A commit that the record lacks has no ancestors, not even itself.
// A set of commits has a bit for each commit's number.
type Graph struct {
	record    *Record
	number    map[string]int
	ancestors map[string]*big.Int

	works    []placed
	workMask *big.Int // the set of their commits
	byName   map[string][]placed
	byCommit map[string]*Work

	ledger *ledger.Ledger
	// onto has, for the first commit of each split, what the shared branch had when it landed. shown has their views.
	onto  map[string][]string
	shown map[string]*Contents
}

// placed is a work with the commit that holds it.
type placed struct {
	*Work
	commit string
	number int
}

func (w placed) in(commits *big.Int) bool { return commits.Bit(w.number) == 1 }

// NewGraph returns the graph of a record's commits.
func NewGraph(r *Record) *Graph {
	g := &Graph{
		record:    r,
		number:    map[string]int{},
		ancestors: map[string]*big.Int{},
		workMask:  new(big.Int),
		byName:    map[string][]placed{},
		byCommit:  map[string]*Work{},
		ledger:    ledger.New(r.Rules),
		onto:      map[string][]string{},
		shown:     map[string]*Contents{},
	}
	works := map[string]*Work{}
	for _, w := range r.Works {
		works[w.Name] = w
		if w.Commit != "" {
			works[w.Commit] = w
		}
	}
	hashes := slices.Sorted(maps.Keys(r.Commits))
	for number, hash := range hashes {
		g.number[hash] = number
		c := r.Commits[hash]
		if w := cmp.Or(works[hash], works[c.WorkName()]); w != nil {
			g.place(placed{Work: w, commit: hash, number: number})
		}
	}
	for _, hash := range hashes {
		g.noteLandings(r.Commits[hash])
	}
	for _, v := range r.Views {
		if v.Contents != nil {
			g.shown[v.Commit] = v.Contents
		}
	}
	for _, hash := range hashes {
		g.enter(hash)
	}
	return g
}

func (g *Graph) place(w placed) {
	g.works = append(g.works, w)
	g.workMask.SetBit(g.workMask, w.number, 1)
	g.byName[w.Name] = append(g.byName[w.Name], w)
	g.byCommit[w.commit] = w.Work
}

// noteLandings notes what each split that a merge lands was merged with. Work that was merged apart is split twice.
func (g *Graph) noteLandings(merge Commit) {
	for i := 1; i < len(merge.Parents); i++ {
		for hash := merge.Parents[i]; g.record.Commits[hash].HoldsBack(); hash = g.record.Commits[hash].Parents[0] {
			if slices.ContainsFunc(merge.Parents[:i], func(earlier string) bool { return g.has(earlier, hash) }) {
				break // it had landed before
			}
			g.onto[hash] = merge.Parents[:i]
		}
	}
}

// enter adds a commit to the ledger, after all that it depends on.
func (g *Graph) enter(hash string) {
	c, known := g.record.Commits[hash]
	if !known || g.ledger.Has(hash) {
		return
	}
	for _, earlier := range slices.Concat(c.Parents, g.onto[hash]) {
		g.enter(earlier)
	}
	entry := ledger.Commit{Parents: c.Parents, Author: c.Author, Deed: g.deedOf(hash), WritesAgain: strings.HasPrefix(c.Message, secondOfSplit)}
	entry.Joins = strings.HasPrefix(c.Message, joinsHeldRows)
	switch {
	case strings.HasPrefix(c.Message, takesOutAll):
		entry.StandsFor = c.Parents[1]
		entry.TakesAll = true
	case strings.HasPrefix(c.Message, takesOutSome), strings.HasPrefix(c.Message, keepsOthers):
		entry.StandsFor = c.Parents[0]
	case c.HoldsBack():
		entry.Holds = &ledger.Hold{Onto: g.onto[hash]}
	}
	if shown := g.shown[hash]; shown != nil && c.HoldsBack() {
		// A view has only the sum of the samples, which is checked like any other view's.
		entry.Holds.Shows, _ = partValues(g.ledger.ValuesAt(c.Parents[0]))
		maps.Copy(entry.Holds.Shows, shown.Values)
	}
	g.ledger.Add(hash, entry)
}

// partValues parts the samples from the rest.
func partValues(all ledger.Values) (samples, rest ledger.Values) {
	samples, rest = ledger.Values{}, ledger.Values{}
	for p, v := range all {
		if p.Table == Samples {
			samples[p] = v
		} else {
			rest[p] = v
		}
	}
	return samples, rest
}

// deedOf returns what a commit's author did in it. A merge that had no conflict row was committed with no work's name.
func (g *Graph) deedOf(hash string) (deed ledger.Deed) {
	c := g.record.Commits[hash]
	if w := g.byCommit[hash]; w != nil {
		deed = w.Deed
	} else {
		deed.Reviews = strings.HasPrefix(c.Message, cleanReview)
		deed.Pulls = !deed.Reviews && findCall(g.record.Calls, func(c *Call) bool { return c.Verb == "merge" && c.After == hash && c.Before != hash }) == nil
		deed.Accepts = g.record.Accepted[hash]
	}
	deed.Curator = strings.HasPrefix(c.Author, CuratorPrefix) && !landersMerge.MatchString(c.Message)
	deed.Adopts = len(c.Parents) > 1 && !deed.Curator && !deed.Pulls && !landersMerge.MatchString(c.Message)
	return deed
}

// history is the set of head and its ancestors. The caller must not change it.
func (g *Graph) history(head string) *big.Int {
	if set := g.ancestors[head]; set != nil {
		return set
	}
	set := new(big.Int)
	g.ancestors[head] = set
	if c, ok := g.record.Commits[head]; ok {
		set.SetBit(set, g.number[head], 1)
		for _, parent := range c.Parents {
			set.Or(set, g.history(parent))
		}
	}
	return set
}

// histories is the set of these heads and their ancestors.
func (g *Graph) histories(heads ...string) *big.Int {
	set := new(big.Int)
	for _, head := range heads {
		set.Or(set, g.history(head))
	}
	return set
}

// has reports whether commit is head or one of its ancestors.
func (g *Graph) has(head, commit string) bool {
	n, ok := g.number[commit]
	return ok && g.history(head).Bit(n) == 1
}

// HasWork reports whether the work with this name is in head's history.
func (g *Graph) HasWork(head, name string) bool {
	for _, w := range g.byName[name] {
		if w.in(g.history(head)) {
			return true
		}
	}
	return false
}

// subset reports whether b has every member of a.
func subset(a, b *big.Int) bool {
	those := b.Bits()
	for i, word := range a.Bits() {
		if i >= len(those) || word&^those[i] != 0 {
			return false
		}
	}
	return true
}
