package dispute

import (
	"errors"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A reference that has followed its parent's new key still means the same parent, so nobody has written it.

// newTargets has, for each foreign key that was asked about, the values that one commit gave parents, by their old ones.
type newTargets map[*table.Link]map[string]string

// withoutCascades returns a yield for one commit's changes, which passes each on as if its references had followed already.
func (s *rewriteSearch) withoutCascades(delta table.Delta, yield func(table.RowChange, error) bool) func(table.RowChange, error) bool {
	known := newTargets{}
	return func(c table.RowChange, err error) bool {
		for _, link := range s.links {
			cascades := link.Broken == nil && link.Child == s.ours.Layout && link.OnUpdate == "CASCADE"
			if cascades && c.Old != nil && c.New != nil && !c.Moved() && err == nil {
				c.Old, err = s.followed(known, delta, link, c)
			}
		}
		return yield(c, err)
	}
}

// followed returns the old cells of a change, with the new reference if the parent has changed in the same way.
func (s *rewriteSearch) followed(known newTargets, delta table.Delta, link *table.Link, c table.RowChange) ([]byte, error) {
	was, errWas := rowops.Decode(link.Child, c.OldKey, c.Old)
	now, err := rowops.Decode(link.Child, c.NewKey, c.New)
	if err := errors.Join(errWas, err); err != nil {
		return nil, err
	}
	from, to := rowops.Pick(was, link.ChildColumns), rowops.Pick(now, link.ChildColumns)
	if rowops.EqualValues(from, to) || rowops.HasNull(from) || rowops.HasNull(to) {
		return c.Old, nil
	}
	if known[link] == nil {
		known[link], err = s.targetsChangedBy(delta, link)
	}
	if known[link][link.AsParent(from)] != link.AsParent(to) || err != nil {
		return c.Old, err
	}
	row, err := rowops.WithReference(link, rowops.Row{Key: c.OldKey, Data: c.Old}, to)
	return row.Data, err
}

func (s *rewriteSearch) targetsChangedBy(delta table.Delta, link *table.Link) (map[string]string, error) {
	targets := map[string]string{}
	for _, t := range delta.Tables {
		to := s.toOurs.From(t.To)
		if to == nil || to.To != link.Target || !to.SameKeyColumns() {
			continue
		}
		for c, err := range rowsByID(to, t) {
			if err != nil {
				return nil, err
			}
			change := rowops.Change{Was: rowops.Row{Key: c.OldKey, Data: c.Old}, Now: rowops.Row{Key: c.NewKey, Data: c.New}}
			was, now, err := rowops.TargetsOf(link, change)
			if err != nil {
				return nil, err
			}
			if was != nil && now != nil && !rowops.EqualValues(was, now) {
				targets[link.AsParent(was)] = link.AsParent(now)
			}
		}
	}
	return targets, nil
}
