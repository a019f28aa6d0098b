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

// An answer about one row seldom concerns other turns. So while conflict rows remain, it is written straight to the tables
// if no later turn is about that row.
//
// That is just a preview. Nothing is committed before all turns have been played, and an answer to a row which the preview
// showed wrongly is then asked for again.

// errNoPreview means that some answers may reach further than a preview does.
var errNoPreview = errors.New("all turns must be played")

// previewed returns a copy of the merge in which the rows of some conflicts are as their answers leave them.
func (o *Open) previewed(ctx context.Context, answered []fit) (*Open, error) {
	reaches := func(f fit) bool { return mayReachFurther(f.conflict) || f.mayRescue(o.checked.Catalog) }
	if o.Footprints.IsZero() || len(answered) >= o.Count() || slices.ContainsFunc(answered, reaches) {
		return nil, errNoPreview
	}
	if err := o.requireNothingComesBack(ctx, answered); err != nil {
		return nil, err
	}
	played, err := o.played()
	if err != nil || played.Catalog.Hash() != o.checked.Catalog.Hash() {
		return nil, cmp.Or(err, errNoPreview)
	}
	next := o.Clone()
	next.Sources = slices.Clone(o.Sources)
	next.use(played.Edit())
	next.forgetWhereabouts()
	if err := next.previewRows(ctx, answered); err != nil {
		return nil, err
	}
	if played, err = next.editor.Snapshot(ctx); err == nil {
		next.Played, err = played.Save()
	}
	if err != nil {
		return nil, err
	}
	expected := next.Count()
	next.Previewed = false
	next.stale = true
	if err := next.takeEditsOver(ctx, o, played, answered); err != nil {
		return nil, err
	}
	if next.Count() != expected || expected == 0 {
		return nil, errNoPreview // the rows break or mend a constraint, and only the turns can tell whose that is
	}
	next.Previewed = true
	return next, next.requireNoneBrokenSince(o.conflicts)
}

// requireNothingComesBack returns errNoPreview if an answer may keep a row that was edited before it was deleted, or whose
// children went by a foreign key that has gone.
func (o *Open) requireNothingComesBack(ctx context.Context, answered []fit) error {
	for _, f := range answered {
		if !f.mayKeepRow() {
			continue
		}
		c := f.conflict
		if about, err := o.turnsAbout(c); err != nil || slices.Min(about) != c.Source { // only that turn knows what it removed
			return cmp.Or(err, errNoPreview)
		}
		r, err := o.asChecked().newRescue(ctx, c.Source)
		if err != nil {
			return err
		}
		if !r.hasLayout(c.Table) || r.past.startAt(o.checked.Catalog, r.currentTable(c.Table)) {
			return errNoPreview
		}
		for _, side := range [...]Side{Ours, Theirs} {
			kept, err := r.keptSide(ctx, c, c.Rows()[0], side)
			if err != nil || len(kept.clashes) > 0 || !kept.Equal(c.Sides[side]) {
				return cmp.Or(err, errNoPreview)
			}
		}
	}
	return nil
}

// requireNoneBrokenSince returns errNoPreview if a constraint is broken that an earlier ledger lacks.
func (o *Open) requireNoneBrokenSince(earlier *record.Ledger) error {
	if o.conflicts.BrokenConstraints() == 0 {
		return nil
	}
	broke, err := o.hasBrokenSince(earlier)
	if broke {
		return cmp.Or(err, errNoPreview)
	}
	return err
}

// previewRows changes the rows of some answers, and the conflicts in those.
func (o *Open) previewRows(ctx context.Context, answered []fit) error {
	rows := map[rowID]*record.Conflict{}
	for _, f := range answered {
		c := f.conflict
		rows[idOf(c.Table, c.Key)] = c
		about, err := o.turnsAbout(c)
		if err != nil {
			return err
		}
		if !f.takes(Ours) && slices.Max(about) != c.Source { // later turns have gone on from ours
			return errNoPreview
		}
	}
	if err := o.checkUntied(rows); err != nil {
		return err
	}
	for _, f := range answered {
		if o.writeAnswer(ctx, f) != nil { // its turn will say why
			return cmp.Or(ctx.Err(), errNoPreview)
		}
	}
	return nil
}

// writeAnswer puts an answer in the row of its conflict, which goes.
func (o *Open) writeAnswer(ctx context.Context, f fit) (err error) {
	c := f.conflict
	o.Sources[c.Source].Unanswered.toggle(c)
	if err := o.conflicts.Remove(c); err != nil || f.takes(Ours) {
		return err
	}
	chosen := c.Sides[Theirs]
	switch {
	case f.Adds() && c.Kind == record.Cell:
		sum, _ := sumOf(c)
		chosen.Data = rowops.EncodeCell(sum)
	case f.Take == "" && c.Kind == record.Cell:
		chosen, err = o.parseValue(c, f.Value)
	case !f.takes(Theirs):
		err = errNoPreview
	}
	rows, errRows := o.editor.Table(c.Table.Name)
	if err != nil || errRows != nil || !table.SameSchema(rows.Layout, c.Table) {
		return errNoPreview
	}
	if c.Kind == record.Cell {
		row := rowops.Row{Key: c.Key}
		if row.Data, err = rows.Get(c.Key); row.Data == nil {
			return cmp.Or(err, errNoPreview)
		}
		chosen.Data, err = rowops.WithCell(c.Table, row, c.Column, rowops.DecodeCell(chosen.Data))
	}
	values, errValues := rowops.Decode(c.Table, c.Key, chosen.Data)
	if err := errors.Join(err, errValues); err != nil {
		return err
	}
	if values == nil {
		return rows.Set(c.Key, nil)
	}
	return o.write(ctx, rows.Layout, rowops.Row{Key: c.Key, Data: chosen.Data}, values, nil)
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
