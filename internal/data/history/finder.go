package history

import (
	"tabletrail/internal/storage/graphindex"
)

// A Finder is MissingOf for many questions about one set, which may grow. The index has no marks for the set's newest
// commits, and each walk would pass through them all. So a Finder marks them in memory, once it has been asked often
// enough for that to pay. It is not safe for concurrent use.
type Finder struct {
	asked int
	// anchor is a commit of the set whose ancestors have their marks in the index. read has those, and the ones in byMark.
	anchor *Commit
	read   *Ancestry
	heads  []*Commit
	byMark map[graphindex.Mark][]*Commit
}

// walksBeforeMarking is how many questions a Finder answers by a plain walk.
const walksBeforeMarking = 32

// Between returns the commits that a set has and another lacks, each after its parents. It leaves out those that don't
// pass a filter. The set's first head must be the same in each call.
func (f *Finder) Between(filter Filter, without, set *Ancestry) ([]*Commit, error) {
	f.asked++
	if f.asked == walksBeforeMarking {
		f.start(set)
	}
	if f.anchor == nil || len(filter) == 0 {
		return without.MissingOf(filter, set.heads...)
	}
	if err := f.markNew(set); err != nil {
		f.anchor = nil
		return nil, err
	}
	commits, err := without.MissingOf(filter, f.anchor)
	if err != nil {
		return nil, err
	}
	for _, c := range f.marked(filter) {
		if between, err := isBetween(c, without, set); err != nil {
			return nil, err
		} else if between {
			commits = append(commits, c)
		}
	}
	return Union(commits), nil
}

// start finds the anchor, if there is one.
func (f *Finder) start(set *Ancestry) {
	if set.index == nil || len(set.heads) == 0 {
		return
	}
	g := set.walk.graph
	for c, err := range g.Log(set.heads[0]) {
		if err != nil { // the plain walk will meet it
			return
		}
		if place, _ := set.place(c); place.Closed && place.Position <= set.index.Marked {
			*f = Finder{asked: f.asked, anchor: c, read: g.Ancestry(c), byMark: map[graphindex.Mark][]*Commit{}}
			return
		}
	}
}

func (f *Finder) markNew(set *Ancestry) error {
	heads := set.headsBeyond(f.heads)
	f.heads = set.heads
	commits, err := f.read.Missing(heads...)
	for _, c := range commits {
		if err == nil {
			err = set.walk.graph.mark(c, allKinds, func(m graphindex.Mark) { f.byMark[m] = append(f.byMark[m], c) })
		}
	}
	for _, c := range heads {
		f.read.Add(c)
	}
	return err
}

// marked returns the commits in memory that pass a filter, some of them more than once.
func (f *Finder) marked(filter Filter) (commits []*Commit) {
	for _, r := range filter {
		if r.First == r.Last {
			commits = append(commits, f.byMark[r.First]...)
			continue
		}
		for m, marked := range f.byMark {
			if r.First <= m && m <= r.Last {
				commits = append(commits, marked...)
			}
		}
	}
	return commits
}

// isBetween reports whether a set has a commit, and another lacks it.
func isBetween(c *Commit, without, set *Ancestry) (bool, error) {
	if isOld, err := without.Contains(c); isOld || err != nil {
		return false, err
	}
	return set.Contains(c)
}
