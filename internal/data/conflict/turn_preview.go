package conflict

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An answer about one row seldom concerns more than a few turns. So while other conflict rows remain, only the turns that
// are about that row are played again, and what they make of it is copied to the tables. That is just a preview. Nothing
// is committed before all turns have been played, and an answer to a row which the preview showed wrongly is asked for again.

// errNoPreview means that some answers may reach further than a preview does.
var errNoPreview = errors.New("all turns must be played")

// previewed returns a copy of the merge in which the rows of some conflicts are as their answers leave them.
func (o *Open) previewed(ctx context.Context, answered []*record.Conflict) (*Open, error) {
	if o.Footprints.IsZero() || len(answered) >= o.Count() || slices.ContainsFunc(answered, mayReachFurther) {
		return nil, errNoPreview
	}
	turns, err := o.turnsAbout(answered)
	if err != nil || 2*len(turns) > len(o.Sources) {
		return nil, cmp.Or(err, errNoPreview)
	}
	few, err := o.playTurns(ctx, turns, anyAnswer)
	if err != nil { // it may come of the turns that were left out
		return nil, cmp.Or(ctx.Err(), errNoPreview)
	}
	next := o.Clone()
	played, err := next.copyRows(ctx, few, turns, answered)
	if err != nil {
		return nil, err
	}
	expected := next.Count()
	next.Previewed = false
	next.stale = true
	if err := next.takeEditsOver(ctx, o, played, answered); err != nil {
		return nil, err
	}
	if next.Count() != expected || expected == 0 || next.conflicts.BrokenConstraints() != o.conflicts.BrokenConstraints() {
		return nil, errNoPreview // the rows break or mend a constraint, and only the turns can tell whose that is
	}
	next.Previewed = true
	return next, nil
}

// copyRows gives the played tables the rows of some conflicts, as a merge of only some of the turns has them, and returns
// those tables. The rows' conflicts come along.
func (o *Open) copyRows(ctx context.Context, few *Open, turns []int, answered []*record.Conflict) (played table.Snapshot, err error) {
	if played, err = o.played(); err != nil {
		return played, err
	}
	if catalog := played.Catalog.Hash(); few.opened.Catalog.Hash() != catalog || o.checked.Catalog.Hash() != catalog {
		return played, errNoPreview
	}
	rows := map[rowID]*record.Conflict{}
	for _, c := range answered {
		rows[idOf(c.Table, c.Key)] = c
	}
	if err := cmp.Or(o.checkUntied(rows), few.checkUntied(rows)); err != nil {
		return played, err
	}
	o.Sources = slices.Clone(o.Sources)
	o.use(played.Edit())
	for _, c := range rows {
		if err := errors.Join(o.copyRow(few, c), o.copyConflicts(few, turns, record.RowPlace(c.Table.Name, c.Key))); err != nil {
			return played, err
		}
	}
	if played, err = o.editor.Snapshot(ctx); err == nil {
		o.Played, err = played.Save()
	}
	return played, err
}

func mayReachFurther(c *record.Conflict) bool { return !standsAlone(c) || c.Masked }

// checkUntied returns errNoPreview if one of some rows has a part in a conflict that is about more than that row.
func (o *Open) checkUntied(rows map[rowID]*record.Conflict) error {
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		if mayReachFurther(c) && slices.ContainsFunc(c.Keys(), func(key []byte) bool { return rows[idOf(c.Table, key)] != nil }) {
			return errNoPreview
		}
	}
	return nil
}

// copyRow gives the tables another merge's version of a conflict's row.
func (o *Open) copyRow(from *Open, c *record.Conflict) error {
	source, errSource := from.editor.Table(c.Table.Name)
	target, errTarget := o.editor.Table(c.Table.Name)
	if errSource != nil || errTarget != nil {
		return errNoPreview
	}
	cells, err := source.Get(c.Key)
	if err != nil {
		return err
	}
	if was, err := target.Get(c.Key); err != nil || rowops.Same(was, cells) {
		return err
	}
	return target.Carry(c.Key, cells)
}

// copyConflicts replaces the conflicts in one row with those of a merge that has only some of the turns.
func (o *Open) copyConflicts(from *Open, turns []int, row []byte) error {
	earlier := o.conflicts.Clone()
	for c, err := range earlier.All(row) {
		if err != nil {
			return err
		}
		o.Sources[c.Source].Unanswered.toggle(c)
		if err := o.conflicts.Remove(c); err != nil {
			return err
		}
	}
	for c, err := range from.conflicts.All(row) {
		if err != nil {
			return err
		}
		c.Source = turns[c.Source]
		c.Table = o.editor.Catalog().Table(c.Table.Name)
		o.Sources[c.Source].Unanswered.toggle(c)
		if err := o.conflicts.Add(c); err != nil {
			return err
		}
	}
	return o.noteRevisions(earlier, row)
}

// endPreview is for a previewed merge whose last conflict row has gone without an answer, since the tables were mended.
func (o *Open) endPreview(ctx context.Context, data table.Snapshot) error {
	if err := o.playAgain(ctx, nil); err != nil {
		return err
	}
	if o.checked.Hash() != data.Hash() {
		return errors.New("the answers so far change other rows too: answer the last conflict row before you mend the tables")
	}
	return nil
}
