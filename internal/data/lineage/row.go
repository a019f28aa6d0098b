package lineage

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A row's past is followed by its ID. A row that is deleted and entered again, or changed in a rebuild, gets a new one. So
// its past goes on with that of a row that it replaced, and also has the rows that ended under its first key.

// RowVersions is Versions for the row that has an encoded key in the newest commit, under every key that it has had.
// A commit that moves it has one version.
func (l *Lineage) RowVersions(ctx context.Context, key []byte) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		c, err := l.courseOf(ctx, key)
		if err == nil {
			err = c.findStrangers(ctx)
		}
		if err != nil {
			yield(Version{}, err)
			return
		}
		hasOtherKeys := func(s *stage) bool { return s.layout != nil && !s.sameKeys }
		if len(c.traces) == 1 && len(c.strangers) == 0 && !slices.ContainsFunc(c.born.stages, hasOtherKeys) {
			l.versionsUnder(ctx, key)(yield)
			return
		}
		told := &versions{settled: map[string][]byte{}}
		for _, s := range c.born.stages {
			version, err := c.edited(ctx, s, told)
			if version.Key == nil && err == nil && l.rewrites(s) {
				version, err = c.rewritten(s)
			}
			if (version.Key != nil || err != nil) && !yield(version, err) || err != nil {
				return
			}
		}
	}
}

func (l *Lineage) versionsUnder(ctx context.Context, key []byte) iter.Seq2[Version, error] {
	if l.Layout.Keyless() {
		return l.HiddenVersions(ctx, key)
	}
	return l.Versions(ctx, decodeKey(l.Layout, key))
}

// findStrangers lists the rows that had the row's first key while it had another, or that went on from there to another.
func (c *course) findStrangers(ctx context.Context) error {
	c.born = c.traces[0]
	stages := c.born.stages
	if i := slices.IndexFunc(stages, func(s *stage) bool { return c.at(s) != nil }); i >= 0 {
		c.born = c.at(stages[i])
	}
	for i, s := range stages {
		key, cells := c.born.keys[s.era], c.born.states[i].cells
		if cells != nil && c.at(s) != nil && !hasID(key, cells, c.idIn(s)) && !c.isStranger(key, cells) {
			c.strangers = append(c.strangers, table.IDOf(key, cells))
		}
		for _, parent := range s.parents {
			key, cells := c.born.keys[parent.era], c.born.states[parent.place].cells
			if cells != nil && s.layout != nil && c.born.keys[s.era] == nil && !hasID(key, cells, c.idIn(parent)) { // the key has other columns now
				c.strangers = append(c.strangers, table.IDOf(key, cells))
			}
		}
		if err := c.noteLeaver(ctx, s); err != nil {
			return err
		}
	}
	c.addReplacedStrangers()
	return nil
}

// addReplacedStrangers adds the rows that a stranger replaced, since those are in its past.
func (c *course) addReplacedStrangers() {
	for _, s := range slices.Backward(c.born.stages) {
		if len(s.parents) != 1 || !c.isStranger(c.born.keys[s.era], c.born.states[s.place].cells) {
			continue
		}
		parent := s.parents[0]
		key, cells := c.born.keys[parent.era], c.born.states[parent.place].cells
		if cells != nil && !hasID(key, cells, c.idIn(parent)) && !c.isStranger(key, cells) {
			c.strangers = append(c.strangers, table.IDOf(key, cells))
		}
	}
}

// noteLeaver adds to the strangers the row that a stage moves away from the row's first key, if there is one.
func (c *course) noteLeaver(ctx context.Context, s *stage) error {
	if c.born.states[s.place].edit == nil || !s.MovesRows() {
		return nil
	}
	for change, err := range c.born.change(ctx, s.place) {
		id := table.IDOf(change.Key, change.Old)
		if err != nil || change.Old == nil || id.Is(c.idIn(s.base())) || hasID(change.Key, change.New, id) {
			return err
		}
		to, err := c.born.movedBy(ctx, s, func(other tree.Change) bool { return hasID(other.Key, other.New, id) })
		if to == nil || err != nil {
			return err
		}
		c.strangers = append(c.strangers, id)
	}
	return nil
}

func (c *course) isStranger(key, cells []byte) bool {
	return slices.ContainsFunc(c.strangers, func(id table.RowID) bool { return hasID(key, cells, id) })
}

// owns reports whether some cells under a trace's key, in a stage, belong to the row's past.
func (c *course) owns(s *stage, t *trace, key, cells []byte) bool {
	return hasID(key, cells, c.idIn(s)) || cells != nil && t == c.born && !c.isStranger(key, cells)
}

// edited returns what a stage's edits did to the row. The version has no Key if that is nothing new.
func (c *course) edited(ctx context.Context, s *stage, told *versions) (Version, error) {
	version := Version{Commit: s.Commit}
	for _, t := range c.traces {
		if t.states[s.place].edit == nil || s.Holding() != nil {
			continue
		}
		for change, err := range t.change(ctx, s.place) {
			if err == nil && !told.repeats(s, change) {
				err = c.addChange(&version, s, t, change)
			}
			if err != nil {
				return Version{}, err
			}
		}
	}
	if version.New == nil && c.at(s) != nil { // a merge has only settled a former key
		return Version{}, nil
	}
	var err error
	if version.Old == nil && version.New != nil && s.base() != nil { // the old rows didn't fit a new key
		version.Old, err = c.rowIn(s.base())
	}
	s.emptyNewColumns(version.Old)
	return version, err
}

// rowIn returns the row as a stage has it, or nil.
func (c *course) rowIn(s *stage) ([]value.Value, error) {
	t := c.at(s)
	if t == nil {
		return nil, nil
	}
	return t.present(s.era, t.keys[s.era], t.states[s.place].cells)
}

// addChange gives a version those sides of a change that are the row's.
func (c *course) addChange(version *Version, s *stage, t *trace, change tree.Change) (err error) {
	had, has := c.owns(s.base(), t, change.Key, change.Old), c.owns(s, t, change.Key, change.New)
	if had && has && onlyMarks(change) {
		return nil
	}
	if has || had && version.Key == nil {
		version.Key = change.Key
	}
	if had {
		version.Old, err = t.present(s.era, change.Key, change.Old)
	}
	if has && err == nil {
		version.New, err = t.present(s.era, change.Key, change.New)
	}
	return err
}

// rewritten is edited for what a stage's schema did.
func (c *course) rewritten(s *stage) (Version, error) {
	was, wasErr := c.rowIn(s.base())
	now, nowErr := c.rowIn(s)
	if was == nil || now == nil {
		return Version{}, cmp.Or(wasErr, nowErr)
	}
	t := c.at(s)
	version := Version{Commit: s.Commit, Key: t.keys[s.era], Old: was, New: now}
	if isNew, err := t.givesNewValue(version, t.rewriteOf(s).others); !isNew {
		return Version{}, err
	}
	return version, nil
}
