package merge

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// followNewKeys converts each table whose key one side changed while the other worked in it. A table whose rows
// don't all convert is left as it is, to become one conflict.
func (s *step) followNewKeys(ctx context.Context) error {
	if s.catalogs[Ours].Hash() == s.catalogs[Base].Hash() && s.catalogs[Theirs].Hash() == s.catalogs[Base].Hash() {
		return nil
	}
	s.rekeyed = map[table.ID]*table.Layout{}
	s.keepers = map[table.ID]Side{}
	for _, p := range s.definitions().Align() {
		if p.Sides[Base] != nil && (slices.Contains(s.unmatched, p.Sides[Base].ID) || s.twins[p.Sides[Base].ID] != nil) {
			continue
		}
		changer, err := s.definitions().KeyToFollow(ctx, p)
		if err == nil && changer != Base {
			err = s.rekey(ctx, p, changer)
		}
		if err != nil && !errors.Is(err, table.ErrRekey) {
			return err
		}
	}
	return nil
}

// rekey puts converted tables in place of the base's and the keeper's. If the error wraps table.ErrRekey, nothing changed.
func (s *step) rekey(ctx context.Context, p *definitions.Table, changer Side) (err error) {
	keeper := changer.Other()
	var data [3]table.Snapshot
	var versions [3]table.Table
	for side := range data {
		if data[side], err = s.snapshotOf(ctx, Side(side)); err == nil {
			versions[side], err = data[side].Table(p.Sides[side].Name)
		}
		if err != nil {
			return err
		}
	}
	if err := s.checkSharedRows(ctx, p, keeper); err != nil {
		return err
	}
	converted, err := definitions.Rekey(ctx, s.graph.Env, versions, changer, s.converted)
	if err != nil {
		return err
	}
	for _, side := range [...]Side{Base, keeper} {
		tables := data[side].Tables()
		tables[data[side].Catalog.Position(p.Sides[side].Name)] = converted[side]
		if data[side], err = data[side].Reassemble(tables, data[side].Catalog.Views); err != nil {
			return err
		}
	}
	s.base.Data = &data[Base]
	if keeper == Theirs {
		s.theirs.Data = &data[Theirs]
	} else {
		own := *s.Merger // the Merger itself changes only if the step is kept
		own.ours.Data = &data[Ours]
		own.start = data[Ours]
		own.editor = data[Ours].Edit()
		s.Merger = &own
		s.merged = own.editor.Clone()
		s.before.Data = &data[Ours]
		s.oursRekeyed = true
	}
	s.rekeyed[p.Sides[Base].ID] = p.Sides[Base]
	s.keepers[p.Sides[Base].ID] = keeper
	return s.compare(ctx)
}

// checkSharedRows is for a table that had no key. It returns table.ErrRekey if the other side's commits wrote one of the keeper's
// new rows too, as two copies of a folder do. The new key would hide that they are one row.
func (s *step) checkSharedRows(ctx context.Context, p *definitions.Table, keeper Side) error {
	if !p.Sides[Base].Keyless() {
		return nil
	}
	changes, err := s.changesOf(ctx, p, keeper)
	if err != nil {
		return err
	}
	var added [][]byte
	for c, err := range changes.All() {
		if err != nil {
			return err
		}
		if c.Old == nil {
			added = append(added, bytes.Clone(c.Key))
		}
	}
	written, err := moves.WrittenKeys(ctx, s.graph, p.Sides[Base], added, func(f history.Filter) ([]*history.Commit, error) {
		commits, err := s.commitsOf(keeper.Other(), f.Or(mayReshape()))
		if err != nil {
			return nil, err
		}
		return s.graph.WorkIn(commits)
	})
	if len(written) > 0 {
		return table.ErrRekey
	}
	return err
}

// checkNewRows is for a table that was converted to a new key. It gives up on that if both sides added a row with one old
// key and another new one, since those may be one row.
func (s *step) checkNewRows(ctx context.Context, p *tablePlan) error {
	if !p.Rekeyed || p.Only != Base || s.rekeyed[p.Sides[Base].ID].Keyless() {
		return nil
	}
	former := s.toFormerKey(p)
	added := map[string]string{}
	keeper := s.keepers[p.Sides[Base].ID]
	for _, side := range [...]Side{keeper, keeper.Other()} {
		changes, err := s.mergedChanges(ctx, p, side)
		if err != nil || side != keeper && len(added) == 0 {
			return err
		}
		for c, err := range changes {
			row, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.New}) // a row without an old key is like no row
			switch key, found := added[string(row.Key)]; {
			case err != nil:
				return err
			case c.Old != nil || row.Key == nil:
			case side == keeper:
				added[string(row.Key)] = string(c.Key)
			case found && key != string(c.Key):
				return s.giveUpOn(p)
			}
		}
	}
	return nil
}

// toFormerKey returns a converter from a table's new key to the base's.
func (s *step) toFormerKey(p *tablePlan) *table.Converter {
	return table.NewLenientConverter(p.Layout, s.rekeyed[p.Sides[Base].ID])
}

// changesFormerKey is for a table that was converted to a new key. It reports whether the two keys disagree on which of a
// side's rows is which: one old key has left a new key and come to another, or a new key has another old one.
func (s *step) changesFormerKey(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	if !p.Rekeyed {
		return false, nil
	}
	former := s.toFormerKey(p)
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return false, err
	}
	seen := map[string]bool{}
	for c, err := range changes {
		was, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.Old}) // a row without an old key is like no row
		now, _ := rowops.ConvertRow(former, rowops.Row{Key: c.Key, Data: c.New})
		switch key := string(was.Key) + string(now.Key); {
		case err != nil:
			return false, err
		case former.To.Keyless() && c.New == nil: // the row may have another value in what is now the key
			return true, nil
		case former.To.Keyless() || bytes.Equal(was.Key, now.Key):
		case was.Key != nil && now.Key != nil || seen[key]:
			return true, nil
		default:
			seen[key] = true
		}
	}
	return false, nil
}

// refillsUnderFormerKey is for a table that was converted to a new key. It reports whether a side refilled it in a commit that
// didn't find it with that key, and so couldn't record which rows it replaced.
func (s *step) refillsUnderFormerKey(p *tablePlan, side Side) (bool, error) {
	if !p.Rekeyed {
		return false, nil
	}
	commits, err := s.reshapersOf(side)
	if err != nil {
		return false, err
	}
	for _, c := range commits {
		was, now, err := s.layoutsAround(c, s.rekeyed[p.Sides[Base].ID])
		if refilled := now != nil && c.Fields.Refilled(now.ID) && !hasKeyOf(was, p.Layout); refilled || err != nil {
			return refilled, err
		}
	}
	return false, nil
}
