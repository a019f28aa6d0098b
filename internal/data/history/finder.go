package history

import (
	"encoding/binary"

	"tabletrail/internal/storage/graphindex"
)

// A Finder is MissingOf for many questions about one set, which may grow. The zero value is ready to use. It is not safe
// for concurrent use.
//
// A filter of traits and tags is asked about again and again, and so gets a window. One of digests is new each time. The
// index has no marks for the set's newest commits, and each walk would pass through them all. So a Finder marks them in
// memory, once it has been asked often enough for that to pay.
type Finder struct {
	windows map[string]*window
	// cells is for the filters of overwritten cells, whose marks are few and are kept with each commit.
	digests, cells newest
}

// newest has in memory the marks of a set's newest commits.
type newest struct {
	asked int
	// anchor is a commit of the set whose ancestors have their marks in the index. read has those, and the ones in byMark.
	anchor *Commit
	read   *Ancestry
	heads  []*Commit
	byMark map[graphindex.Mark][]*Commit
}

// A Finder answers by a plain walk until it has been asked this often.
const walksBeforeMarking, walksBeforeMarkingCells = 32, 2

// Between returns the commits that a set has and another lacks, each after its parents. It leaves out those that don't
// pass a filter. The set must always have the first head that it had in any earlier call.
func (f *Finder) Between(filter Filter, without, set *Ancestry) ([]*Commit, error) {
	if kindsIn(filter)&^(markTrait.bit()|markTag.bit()) == 0 {
		return f.windowFor(filter, set.walk.graph).between(without, set)
	}
	if ofCells := markTrait.bit() | markCells.bit(); kindsIn(filter)&^ofCells == 0 {
		return f.cells.between(filter, without, set, ofCells, walksBeforeMarkingCells)
	}
	return f.digests.between(filter, without, set, allKinds, walksBeforeMarking)
}

func (f *newest) between(filter Filter, without, set *Ancestry, marked kinds, walks int) ([]*Commit, error) {
	f.asked++
	if f.asked == walks {
		f.start(set)
	}
	if f.anchor == nil {
		return without.MissingOf(filter, set.heads...)
	}
	if err := f.markNew(set, marked); err != nil {
		f.anchor = nil
		return nil, err
	}
	commits, err := without.MissingOf(filter, f.anchor)
	if err == nil {
		commits, err = appendBetween(commits, f.marked(filter), without, set)
	}
	return Union(commits), err
}

func (f *Finder) windowFor(filter Filter, g *Graph) *window {
	var key []byte
	for _, r := range filter {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(r.First)), uint64(r.Last))
	}
	if f.windows == nil {
		f.windows = map[string]*window{}
	}
	if f.windows[string(key)] == nil {
		f.windows[string(key)] = &window{graph: g, filter: filter}
	}
	return f.windows[string(key)]
}

// start finds the anchor, if there is one.
func (f *newest) start(set *Ancestry) {
	if set.index == nil || len(set.heads) == 0 {
		return
	}
	g := set.walk.graph
	for c, err := range g.Log(set.heads[0]) {
		if err != nil { // the plain walk will meet it
			return
		}
		if place, _ := set.place(c); place.Closed && place.Position <= set.index.Marked {
			f.anchor = c
			f.read = g.Ancestry(c)
			f.byMark = map[graphindex.Mark][]*Commit{}
			return
		}
	}
}

func (f *newest) markNew(set *Ancestry, marked kinds) error {
	heads := set.headsBeyond(f.heads)
	f.heads = set.heads
	commits, err := f.read.Missing(heads...)
	for _, c := range commits {
		if err == nil {
			err = set.walk.graph.mark(c, marked, func(m graphindex.Mark) { f.byMark[m] = append(f.byMark[m], c) })
		}
	}
	for _, c := range heads {
		f.read.Add(c)
	}
	return err
}

// marked returns the commits in memory that pass a filter, some of them more than once.
func (f *newest) marked(filter Filter) (commits []*Commit) {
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

// appendBetween appends those of some commits that a set has, and another lacks.
func appendBetween(between, commits []*Commit, without, set *Ancestry) ([]*Commit, error) {
	for _, c := range commits {
		isOld, err := without.Contains(c)
		isNew := false
		if !isOld && err == nil {
			isNew, err = set.Contains(c)
		}
		if err != nil {
			return nil, err
		}
		if isNew {
			between = append(between, c)
		}
	}
	return between, nil
}
