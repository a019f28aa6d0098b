package history

import "slices"

// A Window holds the commits of one kind that were made since some time. Each source of a merge may have another base,
// and needs those that ours has made since. The window reads them once for all. It is not safe for concurrent use.
type Window struct {
	graph  *Graph
	filter Filter
	wanted func(*Commit) bool

	// commits are those that read has and floor lacks, each after its parents. read is nil at first.
	commits      []*Commit
	read         *Ancestry
	floor, heads []*Commit
}

// Window returns a window of the commits that are wanted, all of which must pass the filter.
func (g *Graph) Window(filter Filter, wanted func(*Commit) bool) *Window {
	return &Window{graph: g, filter: filter, wanted: wanted}
}

// Between returns the wanted commits that a set has and some bases lack, each after its parents.
func (w *Window) Between(bases []*Commit, set *Ancestry) (between []*Commit, err error) {
	inBases := w.graph.Ancestry(bases...)
	if err := w.widen(inBases, set); err != nil {
		w.read = nil
		return nil, err
	}
	between = make([]*Commit, 0, len(w.commits))
	for _, c := range w.commits {
		has, err := isBetween(c, inBases, set)
		if err != nil {
			return nil, err
		}
		if has {
			between = append(between, c)
		}
	}
	return between, nil
}

// widen makes the window reach down to some bases, and up to the heads of a set.
func (w *Window) widen(bases, set *Ancestry) error {
	if w.read == nil {
		w.commits = nil
		w.heads = nil
		w.floor = bases.heads
		w.read = w.graph.Ancestry(w.floor...)
	}
	floor, err := bases.Bases(w.floor...)
	if err != nil {
		return err
	}
	if KeyOf(floor) != KeyOf(w.floor) {
		err = w.enter(w.graph.Ancestry(floor...), w.floor)
		w.floor = floor
	}
	heads := set.headsBeyond(w.heads)
	w.heads = set.heads
	if err == nil {
		err = w.enter(w.read, heads)
	}
	for _, c := range heads {
		w.read.Add(c)
	}
	return err
}

// enter adds the wanted commits that some heads have and a set lacks.
func (w *Window) enter(without *Ancestry, heads []*Commit) error {
	more, err := without.MissingOf(w.filter, heads...)
	more = slices.DeleteFunc(more, func(c *Commit) bool { return !w.wanted(c) })
	if len(more) > 0 {
		at, _ := slices.BinarySearchFunc(w.commits, more[0], OldestFirst)
		w.commits = append(w.commits, more...)
		slices.SortFunc(w.commits[at:], OldestFirst)
	}
	return err
}
