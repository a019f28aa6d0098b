package files

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/cascade"
	"tabletrail/internal/files/forms"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// A key may stop meaning the submission that it did, as when a project moves to another server. The server's own IDs show
// that. If the user agrees, the tables and the last download take the new keys first, and the import then goes on as any other.

// followKeys reports whether it has done so. It returns a Question if the keys have changed, and the user has not said what to do.
func (im *importer) followKeys(ctx context.Context, d *draft) (hasFollowed bool, _ error) {
	f, j := im.feed, im.feed.source
	if f.name != "" || j.hasFollowed || j.hasAnswer(answerSameKeys) {
		return false, nil
	}
	both := forms.Downloads{Before: d.base, After: d.rows, Has: d.holds}
	if f.past == nil && im.Base == "" {
		both.Before = d.current
	}
	shift, err := im.submissionIDs().Compare(ctx, both)
	if err = cmp.Or(err, d.err); shift == nil || err != nil {
		return false, err
	}
	if canFollow := f.past != nil && !shift.IsStuck; !canFollow || !j.hasAnswer(answerNewKeys) {
		return false, j.askKeys(shift, canFollow)
	}
	if err := j.follow(ctx, shift); err != nil {
		return false, err
	}
	now, err := im.work.Data.Table(im.table.Name)
	if err != nil {
		return false, err
	}
	narrower := im.sheet.narrower
	im.table.Rows, f.past = now.Rows, j.pasts[""]
	err = im.loadLastDownload(ctx)
	im.sheet.narrower = narrower
	return true, err
}

func (im *importer) submissionIDs() *forms.IDs {
	f := im.feed
	ids := &forms.IDs{Layout: im.table.Layout, Same: im.sheet.isSameAnswer, Prefix: -1}
	for at, i := range im.sheet.places {
		if i >= 0 && (f.headings[at] != keyHeading || !isKoboForm(f.headings)) {
			ids.Add(f.headings[at], i)
		}
	}
	if len(f.source.pasts) > 1 {
		ids.Prefix = im.serverKeyColumn()
	}
	return ids
}

// serverKeyColumn returns the one that has the server's own key, or -1.
func (im *importer) serverKeyColumn() int {
	if at := slices.Index(im.feed.headings, ownKey(im.feed.headings)); at >= 0 {
		return max(im.sheet.places[at], -1)
	}
	return -1
}

func (j *sourceImport) askKeys(shift *forms.Shift, canFollow bool) error {
	why := setting.Messagef("the keys of %s have changed their meaning, as they do on another server: by the server's own IDs, "+
		"submissions have new keys (%d), or have lost theirs to others (%d). If this is another project's download, give it a %v of its own",
		j.Source, len(shift.Moved), len(shift.Displaced), setting.Source)
	rows := slices.Concat(shift.Moved, shift.Displaced)
	q := &Question{Kind: AskKeys, Why: j.Spell.Text(why), Rows: rows[:min(len(rows), mostShown)]}
	if j.pasts[""] == nil {
		q.Why += ". To follow the submissions, begin this source with a download that has the table's keys"
	} else if shift.IsStuck {
		q.Why += ". The rows can follow their submissions only if the table has an ID such as _uuid, and each key that is to make room is a number"
	}
	if canFollow {
		text := "It is the same project: each row follows its submission, with its repeats and corrections"
		if len(shift.Displaced) > 0 {
			text += ", and one that has lost its key takes the negative of that"
		}
		if shift.Lacked > 0 {
			text += fmt.Sprintf(" (earlier submissions that were not found: %d)", shift.Lacked)
		}
		q.Choices = append(q.Choices, j.choice(text, answerNewKeys))
	}
	q.Choices = append(q.Choices, j.choice("Go by the keys: a new one is a new row, and an old one overwrites its row", answerSameKeys))
	return q
}

// follow changes the keys of all the source's tables. It records that as a download, which stands even if the merge is aborted.
func (j *sourceImport) follow(ctx context.Context, shift *forms.Shift) (err error) {
	for _, name := range slices.Sorted(maps.Keys(j.pasts)) { // the form is first
		if l := withID(j.work.Data.Catalog, j.pasts[name].table); l != nil && err == nil {
			err = j.followIn(ctx, shift, name, l)
		}
	}
	if err != nil {
		return err
	}
	j.hasFollowed = true
	j.notes = append(j.notes, setting.Messagef("gave new keys to the rows of earlier submissions (%d); those that the download lacks (%d) count as missing",
		len(shift.Moved)+len(shift.Displaced), shift.Lacked))
	j.pasts, err = recallSource(ctx, j.work, j.Source)
	return err
}

func (j *sourceImport) followIn(ctx context.Context, shift *forms.Shift, name string, l *table.Layout) error {
	w, past := j.work, j.pasts[name]
	t, err := w.Data.Table(l.Name)
	if err != nil {
		return err
	}
	f := &feed{part: &part{name: name}, source: j, past: past}
	im := &importer{ImportOptions: j.ImportOptions, work: w, table: t, sheet: &sheet{layout: l}, feed: f}
	if err := im.loadLastDownload(ctx); err != nil {
		return err
	}
	downloaded, _, err := f.withNewKeys(ctx, shift, table.Table{Layout: l, Rows: f.rows}, nil)
	if err != nil {
		return err
	}
	rows, changes, err := f.withNewKeys(ctx, shift, t, w.Data.Catalog.Links())
	if err == nil {
		w.Data, err = w.Data.With(table.Table{Layout: l, Rows: rows})
	}
	if err == nil {
		w.Data, err = takeChildrenAlong(ctx, w.Data, l.ID, changes)
	}
	if err == nil {
		err = w.Data.Audit(ctx, l.Name, t.Rows, int64(len(changes)))
	}
	if err != nil {
		return err
	}
	record := *past.last
	record.IsNewTable, record.InheritsMode = false, true
	record.Spared, record.Repeated = nil, nil
	record.Brought = nil
	record.Headings = past.headings
	return record.keep(ctx, w, l, f.rows, downloaded)
}

func takeChildrenAlong(ctx context.Context, data table.Snapshot, parent table.ID, changes []rowops.Change) (table.Snapshot, error) {
	var refusal error
	data, err := cascade.Follow(ctx, data, parent, changes, func(link *table.Link, _ []byte) bool {
		if !rowops.Cascades(link) {
			refusal = fmt.Errorf("rows of %s can't follow those of %s to their new keys: give that foreign key ON UPDATE CASCADE, and import the download again",
				link.Child.Name, link.Target.Name)
		}
		return refusal != nil
	})
	return data, cmp.Or(refusal, err)
}

// withNewKeys leaves the key of a repeat's parent alone if one of some links takes it along.
func (f *feed) withNewKeys(ctx context.Context, shift *forms.Shift, t table.Table, links []*table.Link) (tree.Tree, []rowops.Change, error) {
	if f.name == "" {
		return shift.FollowForm(ctx, t)
	}
	var columns []int
	for i, c := range t.Columns {
		isLinked := slices.ContainsFunc(links, func(link *table.Link) bool { return link.Child.ID == t.ID && slices.Contains(link.ChildColumns, i) })
		if c.ID == f.past.headings[keyHeading] || c.ID == f.past.headings[parentHeading] && !isLinked {
			columns = append(columns, i)
		}
	}
	return shift.FollowRepeat(ctx, t, columns)
}
