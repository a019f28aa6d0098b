package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// A column may pass from one heading to another, as when the form renames a question. A server has the old submissions empty
// under the new heading, and that is no edit.

// takenOver returns the places of the headings whose columns another one fed last.
func (im *importer) takenOver() (places []int) {
	f := im.feed
	for at, i := range im.sheet.places {
		if i >= 0 && im.wasFed(i) && !f.fedLast(f.headings[at], im.table.Columns[i].ID) {
			places = append(places, at)
		}
	}
	return places
}

func (f *feed) fedLast(heading string, column table.ID) bool {
	for _, d := range slices.Backward(f.past.downloads) {
		if question, isFed := d.Questions[column]; isFed {
			return question == heading
		}
	}
	names := []string{heading, heading + namesakeSuffix} // a download of 0.5.0 has only the names that its headings were given
	for name, to := range f.source.pasts[""].last.Options.Columns {
		if loose(f.unqualified(name)) == loose(heading) {
			names = append(names, to)
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return f.past.headings[name] == column })
}

// spareOldAnswers takes out of the base the answers that such a heading lacks, so that they stay as the office's work does. It
// reports whether there were any.
func (im *importer) spareOldAnswers(ctx context.Context, d *draft) (hadAny bool, err error) {
	j := im.feed.source
	for _, at := range im.takenOver() {
		name := qualified(im.feed.name, im.feed.headings[at])
		if j.hasAnswer(answerEmptied(name)) {
			continue
		}
		lacked, repeated, err := im.forgetLacked(ctx, d, d.places[at])
		if err != nil {
			return false, err
		}
		if lacked == 0 {
			continue
		}
		why := fmt.Sprintf("%s goes into a column that another heading fed, and lacks some of that one's answers (%d)", name, lacked)
		if repeated > 0 && !j.hasAnswer(answerRenamed(name)) {
			return false, &Question{Kind: AskRepeat, Why: why + ", though it has others", Choices: []Choice{
				j.choice("The question was renamed, and the old answers stay", answerRenamed(name)),
				j.choice("Those answers were emptied", answerEmptied(name)),
			}}
		}
		im.sheet.Notes = append(im.sheet.Notes, setting.Messagef("%s, which stay", why))
		im.feed.next.Spared = joinLists(im.feed.next.Spared, []table.ID{d.layout.Columns[d.places[at]].ID})
		hadAny = true
	}
	return hadAny, nil
}

// forgetLacked does so for one column. It counts the last download's answers that the draft lacks, and those that it repeats.
func (im *importer) forgetLacked(ctx context.Context, d *draft, column int) (lacked, repeated int, err error) {
	base := im.base.rows.Edit()
	for p, err := range d.pairs(im.base.rows, true) {
		if err != nil {
			return 0, 0, err
		}
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Row(d.layout, d.rows, p.key)
		err = cmp.Or(wasErr, isErr)
		switch {
		case was == nil || is == nil || was[column].IsNull():
		case is[column].IsNull() || p.line == 0: // a later download may have that row
			lacked++
			was[column] = value.Value{}
			err = base.Put(p.key, d.layout.Recode(p.old, was))
		case d.isSameAnswer(column, was[column], is[column]):
			repeated++
		}
		if err != nil {
			return 0, 0, err
		}
	}
	im.base.rows, err = base.Flush(ctx)
	return lacked, repeated, err
}

// spares reports whether this download spares old answers in a column.
func (d *draft) spares(column int) bool {
	return slices.Contains(d.feed.next.Spared, d.layout.Columns[column].ID)
}

// sparedColumns returns those in which this download or an earlier one has spared answers.
func (d *draft) sparedColumns() (columns []int) {
	for i, c := range d.layout.Columns {
		hasSpared := func(past *download) bool { return slices.Contains(past.Spared, c.ID) }
		if d.spares(i) || d.feed.past != nil && slices.ContainsFunc(d.feed.past.downloads, hasSpared) {
			columns = append(columns, i)
		}
	}
	return columns
}

// recallSpared puts a spared answer back in the base once the server fills that cell, or deletes its row. The merge then sees
// whether the office has corrected it. A repeat's row that may only have moved up is not deleted, so its answers clash.
func (d *draft) recallSpared(ctx context.Context) (err error) {
	columns := d.sparedColumns()
	if len(columns) == 0 {
		return nil
	}
	renumbered := map[string]bool{}
	for _, key := range d.replaced {
		if place, ok := d.layout.RepeatKey(key); ok {
			renumbered[place.Siblings] = true
		}
	}
	base := d.base.Edit()
	for change, err := range tree.Diff(d.base, d.rows) {
		was, is, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr, ctx.Err()); err != nil {
			return err
		}
		if was == nil {
			continue
		}
		place, _ := d.layout.RepeatKey(change.Key)
		err = d.recallRow(change, was, is, columns, is == nil && renumbered[place.Siblings])
		if err := cmp.Or(err, base.Put(change.Key, d.layout.Recode(change.Old, was))); err != nil {
			return err
		}
	}
	d.base, err = base.Flush(ctx)
	return err
}

// recallRow does so for some columns of one row, in was.
func (d *draft) recallRow(change tree.Change, was, is []value.Value, columns []int, mayHaveMoved bool) (err error) {
	for _, i := range columns {
		switch {
		case mayHaveMoved && d.spares(i):
			was[i] = value.Value{}
		case !mayHaveMoved && was[i].IsNull() && (is == nil || !is[i].IsNull()):
			if was[i], err = d.sparedAnswer(change, i); err != nil {
				return err
			}
		}
	}
	return nil
}

// sparedAnswer returns what an empty cell of a changed row last had, if the download that lacked it spared it.
func (d *draft) sparedAnswer(change tree.Change, column int) (value.Value, error) {
	for n, root := range slices.Backward(d.feed.earlier) {
		cells, _, err := d.env.Trees.Open(root).Get(change.Key)
		if cells == nil || !table.SameID(cells, change.Old) {
			return value.Value{}, err
		}
		row, err := origin.Decode(d.layout, change.Key, cells)
		if err != nil {
			return value.Value{}, err
		}
		if row[column].IsNull() {
			continue
		}
		if slices.Contains(d.feed.past.downloads[n].Spared, d.layout.Columns[column].ID) {
			return row[column], nil
		}
		break
	}
	return value.Value{}, nil
}
