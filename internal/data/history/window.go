package history

import "slices"

// A window holds the commits that pass one filter, and were made since some time. Each source of a merge may have another
// base, and needs those that ours has made since. The window reads them once for all.
type window struct {
	graph  *Graph
	filter Filter

	// commits are those that read has and floor lacks, each after its parents. read is nil at first.
	commits      []*Commit
	read         *Ancestry
	floor, heads []*Commit
}

// between returns those that a set has and another lacks, each after its parents.
func (w *window) between(without, set *Ancestry) ([]*Commit, error) {
	if err := w.widen(without, set); err != nil {
		w.read = nil
		return nil, err
	}
	return appendBetween(make([]*Commit, 0, len(w.commits)), w.commits, without, set)
}

// widen makes the window reach down to some bases, and up to the heads of a set.
func (w *window) widen(bases, set *Ancestry) error {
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

// enter adds the commits that some heads have and a set lacks.
func (w *window) enter(without *Ancestry, heads []*Commit) error {
	more, err := without.MissingOf(w.filter, heads...)
	if len(more) > 0 {
		at, _ := slices.BinarySearchFunc(w.commits, more[0], OldestFirst)
		w.commits = append(w.commits, more...)
		slices.SortFunc(w.commits[at:], OldestFirst)
	}
	return err
}
