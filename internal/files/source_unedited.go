package files

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/forms"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// A server exports old submissions through the form's present version, and may so leave out their answers and their repeats,
// or fill their empty cells. None of that is an edit: a submission whose mark has not changed loses nothing, and its rows stay
// the same rows. If one of its answers has become another, the mark is not believed.

// noteEdits finds the submissions that the part shows to be new, edited or gone.
func (im *importer) noteEdits(ctx context.Context, d *draft) error {
	f, j := im.feed, im.feed.source
	f.markColumn, f.keyColumn = -1, im.serverKeyColumn()
	if at := slices.IndexFunc(f.headings, isEditMark); f.name == "" && at >= 0 && d.places[at] >= 0 && im.wasFed(d.places[at]) {
		f.markColumn = d.places[at]
		j.marksRepeats = f.keyColumn >= 0
	}
	if !f.believesMarks() {
		return nil
	}
	for change, err := range tree.Diff(d.base, d.rows) {
		was, is, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr, ctx.Err()); err != nil {
			return err
		}
		for _, row := range [][]value.Value{was, is} {
			if row != nil && d.mayShowEdit(was, is) {
				j.maybeEdited[d.serverKeyOf(change.Key, row)] = true
			}
		}
	}
	return d.err
}

// believesMarks reports whether the marks tell all the edits since the part's last download.
func (f *feed) believesMarks() bool {
	if f.name == "" {
		return f.markColumn >= 0
	}
	isInStep := f.past != nil && len(f.past.last.declined) == 0 && !slices.Contains(f.source.pasts[""].last.Lacks, f.name)
	return f.source.marksRepeats && isInStep
}

// mayShowEdit reports whether two versions of a row differ in the mark, or in a cell that both have filled. Either may be nil.
func (d *draft) mayShowEdit(was, is []value.Value) bool {
	f := d.feed
	if was == nil || is == nil {
		return f.name == ""
	}
	if f.name == "" && !was[f.markColumn].Equal(is[f.markColumn]) {
		return true
	}
	return slices.ContainsFunc(f.answers, func(i int) bool { return !was[i].IsNull() && !is[i].IsNull() && !d.isSameAnswer(i, was[i], is[i]) })
}

// serverKeyOf is submissionOf for a table whose key may be the user's.
func (d *draft) serverKeyOf(key []byte, row []value.Value) string {
	if d.feed.name == "" && d.feed.keyColumn >= 0 {
		return forms.Text(row[d.feed.keyColumn])
	}
	return d.submissionOf(key)
}

// isUnedited reports whether a row of the last download is of a submission that this one has, with the same mark.
func (d *draft) isUnedited(key []byte, row []value.Value) bool {
	f, submission := d.feed, d.serverKeyOf(key, row)
	return f.believesMarks() && (f.name == "" || f.submissions[submission]) && !f.source.maybeEdited[submission]
}

// spareUnedited is spareOldAnswers for those that such submissions lack.
func (im *importer) spareUnedited(ctx context.Context, d *draft) (hadAny bool, err error) {
	f := im.feed
	if !f.believesMarks() || len(im.Null) > len(f.source.pasts[""].last.Options.Null) { // the user empties those cells
		return false, nil
	}
	columns := im.columnsToSpare()
	rest := im.base.rows.Edit()
	var lacked []string
	for change, err := range tree.Diff(d.base, d.rows) {
		was, is, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr, ctx.Err()); err != nil {
			return false, err
		}
		if was == nil || is == nil || !d.isUnedited(change.Key, was) {
			continue
		}
		for _, i := range columns {
			if !was[i].IsNull() && is[i].IsNull() {
				was[i] = value.Value{}
				lacked = joinLists(lacked, []string{qualified(f.name, d.layout.Columns[i].Name)})
				f.next.Spared = joinLists(f.next.Spared, []table.ID{d.layout.Columns[i].ID})
			}
		}
		if err := rest.Put(change.Key, d.layout.Recode(change.Old, was)); err != nil {
			return false, err
		}
	}
	if lacked == nil {
		return false, nil
	}
	im.sheet.Notes = append(im.sheet.Notes, setting.Messagef("submissions that were not edited lack their answers in %s, which stay", some(lacked)))
	im.base.rows, err = rest.Flush(ctx)
	return true, err
}

// columnsToSpare leaves out those of which the user is asked whether their answers were emptied.
func (im *importer) columnsToSpare() (columns []int) {
	for at, i := range im.sheet.places[:im.feed.width] {
		if slices.Contains(im.feed.answers, i) && len(im.beforeTakeover(at)) == 0 {
			columns = append(columns, i)
		}
	}
	return columns
}

// findSteadyRows returns the keys of the rows that the draft changes or lacks, though nobody has edited them.
func (d *draft) findSteadyRows(ctx context.Context) (map[string]bool, error) {
	steady := map[string]bool{}
	kept := 0
	for change, err := range tree.Diff(d.base, d.rows) {
		was, decodeErr := origin.Decode(d.layout, change.Key, change.Old)
		if err := cmp.Or(err, decodeErr, ctx.Err()); err != nil {
			return nil, err
		}
		if was == nil || !d.isUnedited(change.Key, was) && (change.New != nil || !d.hasLeftTheExport(change.Key)) {
			continue
		}
		steady[string(change.Key)] = true
		if change.New == nil {
			kept++
		}
	}
	if kept > 0 {
		d.Notes = append(d.Notes, setting.Messagef("kept the rows of %s that the download lacks though nobody has removed them (%d), as when a repeat has moved in the form",
			d.layout.Name, kept))
	}
	return steady, d.err
}

// hasLeftTheExport reports whether a repeat is now exported under another path than a row's, and with no rows of its submission.
func (d *draft) hasLeftTheExport(key []byte) bool {
	f := d.feed
	place, ok := d.layout.RepeatKey(key)
	if !ok || f.isEmpty || !f.submissions[place.Submission] || f.owners[place.Submission] {
		return false
	}
	endsParent := slices.ContainsFunc(f.source.parts, func(im *importer) bool { return im.feed.changed[parentKeyOf(place)] })
	return !endsParent && !slices.Contains(f.paths, forms.PathOf(place.Siblings+"[]"))
}
