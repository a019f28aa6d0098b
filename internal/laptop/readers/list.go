package readers

import (
	"context"
	"slices"

	"tabletrail/internal/data/sealed"
	"tabletrail/internal/repo"
)

// How much of a group's cells a laptop or a spare reads.
const (
	ReadsAll  = "all"
	ReadsSome = "some"
	ReadsNone = "none"
)

// A Reader is one line of List.
type Reader struct {
	Group, Email, Key string
	Spare             bool
	Reads             string
}

// List returns the readers' laptops and the spares of every group, as this copy's main has them.
func List(ctx context.Context, w *repo.Work) (all []Reader, err error) {
	main, err := versionAt(ctx, w, w.Branches[repo.MainBranch], nil)
	if err != nil {
		return nil, err
	}
	for _, g := range main.groups.List() {
		all = append(all, readersOf(g)...)
	}
	return all, nil
}

func readersOf(g *sealed.Group) (all []Reader) {
	var holders []sealed.Holder
	for _, address := range slices.Sorted(slices.Values(g.Readers)) {
		laptops := g.Laptops(address)
		if laptops == nil {
			laptops = []sealed.Holder{{Address: address}}
		}
		holders = append(holders, laptops...)
	}
	for _, h := range slices.DeleteFunc(append(holders, g.Spares...), g.HasLeft) {
		r := Reader{Group: g.Name, Email: h.Address, Key: h.Key.Short(), Spare: h.IsSpare, Reads: ReadsSome}
		switch len(g.Lacks(h)) {
		case 0:
			r.Reads = ReadsAll
		case len(g.Generations):
			r.Reads = ReadsNone
		}
		all = append(all, r)
	}
	return all
}
