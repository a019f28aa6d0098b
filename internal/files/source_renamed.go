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

// beforeTakeover returns the rows as they were before a heading took its column over, and then before each later download.
// It returns none unless the base may still have answers of that time which no download has shown under it.
func (im *importer) beforeTakeover(at int) (versions []tree.Tree) {
	f := im.feed
	if slices.Contains(im.takenOver(), at) {
		return []tree.Tree{f.rows}
	}
	if f.past == nil || im.sheet.places[at] < 0 {
		return nil
	}
	column := im.table.Columns[im.sheet.places[at]].ID
	for n, d := range slices.Backward(f.past.downloads) {
		question, isFed := d.Questions[column]
		if !isFed {
			continue
		}
		if question != f.headings[at] || !slices.Contains(d.Unseen, column) {
			break
		}
		versions = append(versions, im.work.Repo.Env.Trees.Open(f.earlier[n]))
	}
	slices.Reverse(versions)
	return versions
}

// spareOldAnswers takes out of the base the answers that such a heading lacks, so that they stay as the office's work does. It
// reports whether there were any.
func (im *importer) spareOldAnswers(ctx context.Context, d *draft) (hadAny bool, err error) {
	f, j := im.feed, im.feed.source
	for at, i := range d.places {
		versions := im.beforeTakeover(at)
		if len(versions) == 0 {
			continue
		}
		name, column := qualified(f.name, f.headings[at]), d.layout.Columns[i].ID
		rest, old, err := d.withoutLacked(ctx, im.base.rows, versions, i)
		if err != nil {
			return false, err
		}
		hasRepeated := f.noteTakeover(column, old)
		if old.lacked == 0 || j.hasAnswer(answerEmptied(name)) {
			continue
		}
		why := fmt.Sprintf("%s goes into a column that another heading fed, and lacks some of that one's answers (%d)", name, old.lacked)
		if hasRepeated && !j.hasAnswer(answerRenamed(name)) {
			return false, &Question{Kind: AskRepeat, Why: why + ", though it has others", Choices: []Choice{
				j.choice("The question was renamed, and the old answers stay", answerRenamed(name)),
				j.choice("Those answers were emptied", answerEmptied(name)),
			}}
		}
		im.sheet.Notes = append(im.sheet.Notes, setting.Messagef("%s, which stay", why))
		f.next.Spared = joinLists(f.next.Spared, []table.ID{column})
		im.base.rows = rest
		hadAny = true
	}
	return hadAny, nil
}

// oldAnswers counts what a download does with the answers from before a takeover. Of the unseen it doesn't have the rows.
type oldAnswers struct{ lacked, repeated, unseen int }

// noteTakeover records what the next download must know. It reports whether the heading has shown any old answer so far.
func (f *feed) noteTakeover(column table.ID, old oldAnswers) (hasRepeated bool) {
	if old.unseen > 0 {
		f.next.Unseen = joinLists(f.next.Unseen, []table.ID{column})
	}
	hadRepeated := slices.ContainsFunc(f.past.downloads, func(d *download) bool {
		return slices.Contains(d.Repeated, column) && d.Questions[column] == f.next.Questions[column]
	})
	if old.unseen > 0 && old.repeated > 0 && !hadRepeated {
		f.next.Repeated = joinLists(f.next.Repeated, []table.ID{column})
	}
	return hadRepeated || old.repeated > 0
}

// withoutLacked returns a base without the old answers that the draft lacks in one column.
func (d *draft) withoutLacked(ctx context.Context, base tree.Tree, versions []tree.Tree, column int) (_ tree.Tree, old oldAnswers, err error) {
	rest := base.Edit()
	for p, err := range d.pairs(base, true) {
		if err != nil {
			return base, old, err
		}
		first, firstErr := origin.Row(d.layout, versions[0], p.key)
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Row(d.layout, d.rows, p.key)
		switch err = cmp.Or(firstErr, wasErr, isErr); {
		case err != nil, first == nil, was == nil, was[column].IsNull(), !was[column].Equal(first[column]):
		case is == nil && !d.mayBeElsewhere(p.key):
		case is != nil && p.line == 0:
			old.unseen++
		case is == nil || is[column].IsNull():
			var isOld bool
			if isOld, err = d.hasInAll(versions[1:], p.key, column, was[column]); !isOld {
				break
			}
			old.lacked++
			was[column] = value.Value{}
			err = rest.Put(p.key, d.layout.Recode(p.old, was))
		case d.isSameAnswer(column, was[column], is[column]):
			old.repeated++
		}
		if err != nil {
			return base, old, err
		}
	}
	base, err = rest.Flush(ctx)
	return base, old, err
}

// hasInAll reports whether a cell has one answer in all of some versions of the rows.
func (d *draft) hasInAll(versions []tree.Tree, key []byte, column int, answer value.Value) (bool, error) {
	for _, rows := range versions {
		row, err := origin.Row(d.layout, rows, key)
		if err != nil || row == nil || !row[column].Equal(answer) {
			return false, err
		}
	}
	return true, nil
}

// mayBeElsewhere reports whether a row that has gone may only have another place, since its submission is still there.
func (d *draft) mayBeElsewhere(key []byte) bool { return d.isKnownByPlace(key) && d.leftRepeat(key) }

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

// recallSpared puts a spared answer back in the base once the server fills that cell, or deletes its submission. The merge then
// sees whether the office has corrected it.
func (d *draft) recallSpared(ctx context.Context) (err error) {
	columns := d.sparedColumns()
	if len(columns) == 0 {
		return nil
	}
	base := d.base.Edit()
	for change, err := range tree.Diff(d.base, d.rows) {
		was, is, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr, ctx.Err()); err != nil {
			return err
		}
		if was == nil || is == nil && d.mayBeElsewhere(change.Key) {
			continue
		}
		for _, i := range columns {
			if err == nil && was[i].IsNull() && (is == nil || !is[i].IsNull()) {
				was[i], err = d.sparedAnswer(change, i)
			}
		}
		if err := cmp.Or(err, base.Put(change.Key, d.layout.Recode(change.Old, was))); err != nil {
			return err
		}
	}
	d.base, err = base.Flush(ctx)
	return err
}

// sparedAnswer returns what an empty cell of a changed row last had, if the download that lacked it spared it.
func (d *draft) sparedAnswer(change tree.Change, column int) (value.Value, error) {
	answer, lacking, err := d.lastAnswer(change, column)
	if lacking == nil || !slices.Contains(lacking.Spared, d.layout.Columns[column].ID) {
		return value.Value{}, err
	}
	return answer, nil
}

// lastAnswer returns what such a cell last had, and the first download that lacked it. That is nil if it never had any.
func (d *draft) lastAnswer(change tree.Change, column int) (_ value.Value, lacking *download, _ error) {
	for n, root := range slices.Backward(d.feed.earlier) {
		cells, _, err := d.env.Trees.Open(root).Get(change.Key)
		if cells == nil || !table.SameID(cells, change.Old) {
			return value.Value{}, nil, err
		}
		row, err := origin.Decode(d.layout, change.Key, cells)
		if err != nil {
			return value.Value{}, nil, err
		}
		if !row[column].IsNull() {
			return row[column], d.feed.past.downloads[n], nil
		}
	}
	return value.Value{}, nil, nil
}

// askRefilled returns a Question if a column that has changed its heading gets back answers which a download of 0.5.0 lacked.
// That release took them for emptied, so the merge can't see whether the office had emptied them too.
func (im *importer) askRefilled(ctx context.Context, d *draft) error {
	if d.feed == nil || d.feed.past == nil || d.feed.source.hasAnswer(answerRefilled) {
		return nil
	}
	takenOver := im.takenOver()
	for at, i := range d.places {
		if i < 0 || !slices.Contains(takenOver, at) && d.feed.countHeadings(d.layout.Columns[i].ID) < 2 {
			continue
		}
		var keys []string
		for change, err := range tree.Diff(d.base, d.rows) {
			refills := false
			if err = cmp.Or(err, ctx.Err()); err == nil {
				refills, err = d.refillsOldAnswer(change, i)
			}
			if err != nil {
				return err
			}
			if refills {
				keys = append(keys, d.layout.DescribeKey(change.Key))
			}
		}
		if len(keys) > 0 {
			why := fmt.Sprintf("%s brings back answers that an earlier release took for emptied, and that somebody may also have emptied on purpose: %s",
				qualified(d.feed.name, d.feed.headings[at]), some(keys))
			return &Question{Kind: AskRepeat, Why: why, Choices: []Choice{d.feed.source.choice("Fill those cells, and check them before the commit", answerRefilled)}}
		}
	}
	return nil
}

// countHeadings counts those that have ever fed a column.
func (f *feed) countHeadings(column table.ID) (n int) {
	for _, fed := range f.past.headings {
		if fed == column {
			n++
		}
	}
	return n
}

func (d *draft) refillsOldAnswer(change tree.Change, column int) (bool, error) {
	was, is, _, err := decodeChange(d.layout, change, d.rows)
	if err != nil || was == nil || is == nil || !was[column].IsNull() || is[column].IsNull() {
		return false, err
	}
	_, lacking, err := d.lastAnswer(change, column)
	return lacking != nil && lacking.Questions == nil, err
}

// askReturned returns a Question if a row that had gone is back without an answer, in a column that has changed its heading.
func (im *importer) askReturned(ctx context.Context, d *draft) error {
	if d.feed == nil || d.feed.past == nil || d.Added == 0 || d.feed.source.hasAnswer(answerReturned) {
		return nil
	}
	for _, i := range im.columnsOfOtherHeadings(d) {
		for change, err := range tree.Diff(d.base, d.rows) {
			was, is, _, decodeErr := decodeChange(d.layout, change, d.rows)
			hadAnswer := false
			if err = cmp.Or(err, decodeErr, ctx.Err()); err == nil && was == nil && is[i].IsNull() {
				hadAnswer, err = d.hasLostAnswer(change.Key, i)
			}
			if err != nil {
				return err
			}
			if hadAnswer {
				why := fmt.Sprintf("%s was deleted, and is back without the %s that it had before that question's heading changed. Only the history has such answers",
					d.layout.DescribeKey(change.Key), d.layout.Columns[i].Name)
				return &Question{Kind: AskRepeat, Why: why, Choices: []Choice{d.feed.source.choice("Add such rows without their old answers", answerReturned)}}
			}
		}
	}
	return nil
}

// columnsOfOtherHeadings returns those that some earlier download fed under another heading than this one does.
func (im *importer) columnsOfOtherHeadings(d *draft) []int {
	spared, takenOver := d.sparedColumns(), im.takenOver()
	return slices.DeleteFunc(d.given(), func(i int) bool {
		id := d.layout.Columns[i].ID
		hadOther := func(past *download) bool {
			return past.Questions[id] != "" && past.Questions[id] != d.feed.next.Questions[id]
		}
		return !slices.Contains(spared, i) && !slices.Contains(takenOver, slices.Index(d.places, i)) && !slices.ContainsFunc(d.feed.past.downloads, hadOther)
	})
}

// hasLostAnswer reports whether some earlier download had an answer in a row that the table lacks.
func (d *draft) hasLostAnswer(key []byte, column int) (bool, error) {
	if _, isKept, err := d.current.Get(key); isKept || err != nil {
		return false, err
	}
	for _, root := range slices.Backward(d.feed.earlier) {
		row, err := origin.Row(d.layout, d.env.Trees.Open(root), key)
		if err != nil || row != nil && !row[column].IsNull() {
			return true, err
		}
	}
	return false, nil
}
