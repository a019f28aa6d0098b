package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A file that is imported again brings only what was edited since. The laptop that imported it keeps its edits (see
// edits.go), so a file is compared with those: it may be a later save of one, or another person's copy of the same export.
// Other laptops know only which commits hold imports (see elsewhere.go).

// An overlap counts what a file does with the edits of an earlier import, cell by cell.
type overlap struct {
	repeated, changed, dropped int
	// telling counts the repeated rows that hardly agree by chance, and rewritten the changed ones that have no key.
	telling, rewritten int
	// isRefilled says that one of those has little left of what it was.
	isRefilled bool
	// matters says that some edit would be made twice, or would clash with itself.
	matters bool
}

// namedSaves returns what the user has said that the file is a later save of.
func (im *importer) namedSaves() []string { return splitSaves(im.SameAs) }

func splitSaves(sameAs string) []string {
	return strings.FieldsFunc(sameAs, func(r rune) bool { return r == ',' })
}

// draftOfNewEdits returns a draft whose base has the edits of the file's earlier saves. The caller closes it.
func (im *importer) draftOfNewEdits(ctx context.Context) (*draft, error) {
	for earlier := (*earlierSave)(nil); ; {
		d, err := im.draft(ctx, earlier)
		if err != nil || d.bad.any() {
			return d, err
		}
		earlier, err = im.findEarlierSave(ctx, d)
		if err == nil && earlier == nil {
			return d, nil
		}
		d.close()
		if err != nil {
			return nil, err
		}
	}
}

// findEarlierSave returns another import of which the file is a later save, or nil. If only the user knows, the error
// is a Question.
func (im *importer) findEarlierSave(ctx context.Context, d *draft) (*earlierSave, error) {
	imports, err := im.importsToRepeat(d)
	if err != nil {
		return nil, err
	}
	found, err := im.findOwnSave(ctx, d, imports)
	if found == nil && err == nil {
		err = im.askLackedEdits(ctx, d, imports)
	}
	if found == nil && err == nil {
		found, err = im.findRowsAddedBefore(ctx, d, imports)
	}
	if named := im.namedSaves(); found == nil && err == nil && d.earlier == nil && len(named) > 0 && named[0] != SameAsNone {
		return nil, fmt.Errorf("the file can't be a later save of %s: no import of that name began as the same version of %s", named[0], im.table.Name)
	}
	if found == nil || err != nil {
		return nil, err
	}
	im.sheet.Notes = append(im.sheet.Notes, setting.Messagef("took only what was edited since %s", found.describe()))
	found.previous = d.earlier
	found.rows, err = withEdits(ctx, d.layout, d.base, tree.Diff(found.before, found.after))
	return found, err
}

// findOwnSave is findEarlierSave among the imports whose edits this laptop keeps.
func (im *importer) findOwnSave(ctx context.Context, d *draft, imports []repo.Import) (*earlierSave, error) {
	saves, err := im.ownSaves(ctx, d, imports)
	if err != nil {
		return nil, err
	}
	named := im.namedSaves()
	if at := slices.IndexFunc(saves, func(s *earlierSave) bool { return slices.Contains(named, s.ID) }); at >= 0 {
		return saves[at], nil
	}
	if slices.Contains(named, SameAsNone) {
		return nil, nil
	}
	var doubtful []*earlierSave
	for _, s := range saves {
		if err := errors.Join(im.compare(d, s, tree.Diff(s.before, s.after)), d.err); err != nil {
			return nil, err
		}
		isSure, isPossible := im.judge(s)
		if isSure {
			return s, nil
		}
		if !isPossible && d.isKnown && s.IsCopy {
			lacked, err := im.lackedOfOwnSave(d, s)
			if err != nil {
				return nil, err
			}
			isPossible = len(lacked) > 0
		}
		if isPossible {
			doubtful = append(doubtful, s)
		}
	}
	if len(doubtful) == 0 {
		return nil, nil
	}
	return nil, im.askAboutSaves(ctx, d, doubtful)
}

// askAboutSaves returns the Question for a file that may be a later save of some imports. Its base comes first, since
// another base would make it another question.
func (im *importer) askAboutSaves(ctx context.Context, d *draft, saves []*earlierSave) error {
	if err := im.askBase(ctx, d); err != nil {
		return err
	}
	if err := im.askLaterExport(ctx, d, saves); err != nil {
		return err
	}
	return im.askRepeat(d, saves)
}

// importsToRepeat returns the imports that the file's base lacks and that the file may repeat, the latest first. A file
// that overwrites the table can repeat only rows that it adds without a key.
func (im *importer) importsToRepeat(d *draft) (imports []repo.Import, err error) {
	var since *history.Commit
	if r := im.base.record; r != nil {
		since, err = im.work.Repo.Graph.Load(r.Commit)
	} else if im.sheet.fresh || (d.madeUp == 0 || d.deletes) && cmp.Or(im.SameAs, SameAsNone) == SameAsNone {
		return nil, nil
	}
	if err == nil {
		imports, err = im.work.ImportsInto(im.table.Layout, since)
	}
	slices.Reverse(imports)
	return slices.DeleteFunc(imports, func(i repo.Import) bool {
		// Nothing but a label tells two exports of the same rows apart.
		isOfOtherExport := i.Export != "" && im.sheet.Origin.Export != "" && i.Export != im.base.export
		return isOfOtherExport || d.earlier.has(i.ID)
	}), err
}

// hasContent reports whether the file has a row without a key that is like another.
func (d *draft) hasContent(row []value.Value) bool {
	if d.content == nil {
		d.content = d.contentColumns()
		for _, e := range d.encoders {
			d.sums = append(d.sums, e.hashes...)
		}
		slices.Sort(d.sums)
	}
	_, found := slices.BinarySearch(d.sums, contentHash(row, d.content))
	return found
}

// hasUnderKey reports whether the file gives a row's key. One that the base has too may only have been paired with a row of
// the file, so then that must be unchanged.
func (d *draft) hasUnderKey(key []byte, row []value.Value) bool {
	if d.layout.Keyless() || !d.Holds(key) || d.hasContent(row) {
		return false
	}
	held, err := origin.Row(d.layout, d.rows, key)
	_, isInBase, baseErr := d.base.Get(key)
	d.err = cmp.Or(d.err, err, baseErr)
	return held != nil && (!isInBase || contentHash(held, d.content) == contentHash(row, d.content))
}

// compare fills in an import's overlap with the file. Any import might share rows with a file of unknown origin, so
// then it looks only at some.
func (im *importer) compare(d *draft, s *earlierSave, changes tree.Changes) error {
	l := im.table.Layout
	seen := 0
	isNamesake := s.name() == filepath.Base(im.Name)
	for change, err := range changes {
		before, after, now, decodeErr := decodeChange(l, change, im.table.Rows)
		if err := errors.Join(err, decodeErr); err != nil {
			return err
		}
		isMadeUp := before == nil && (s.Unkeyed || l.Keyless())
		switch {
		case im.base.record != nil:
			if isMadeUp && !d.hasUnderKey(change.Key, after) && s.compareUnkeyed(d, after, d.hasContent(after)) {
				continue
			}
			if err := s.compareRow(d, change.Key, before, after, now); err != nil {
				return err
			}
		case s.hasSeenEnough(seen, isNamesake):
			return nil
		case isMadeUp && now != nil:
			s.compareAdded(d, after, isNamesake)
		}
		seen++
	}
	return nil
}

// hasSeenEnough reports whether so many rows of an import settle if a file of unknown origin repeats it. Its first rows
// may all have been edited since, so they can only show that it does.
func (o *overlap) hasSeenEnough(seen int, isNamesake bool) bool {
	const mostOfOthers = 256
	isRepeat := o.repeated+o.dropped >= history.MostSampled && o.repeated >= o.dropped
	return isRepeat || o.telling >= history.MostSampled || seen == mostCompared || seen == mostOfOthers && !isNamesake
}

// compareAdded counts a row that the table still has.
func (o *overlap) compareAdded(d *draft, row []value.Value, isNamesake bool) {
	switch {
	case d.hasContent(row):
		o.repeated++
		if isNamesake || d.hasDate(row) {
			o.telling++
		}
	case o.dropped < mostHeldOfPlain && (d.hasEditOf(row, isNamesake) || isNamesake && d.hasLabelOf(row)):
		o.repeated++
	default:
		o.dropped++
	}
}

// hasDate reports whether the file gives a date that a row has.
func (d *draft) hasDate(row []value.Value) bool {
	return slices.ContainsFunc(d.contentColumns(), func(i int) bool { return isDated(d.layout.Columns[i].Type.Kind) && !row[i].IsNull() })
}

// hasEditOf reports whether the file adds a row without a key that has another's values. A file of the same name may have
// overwritten one of several, but no date, since that is how next week's sheet differs.
func (d *draft) hasEditOf(row []value.Value, isNamesake bool) bool {
	const leastKept = 2
	best := d.nearestUnkeyed(row)
	if best.row == nil || best.filled == 0 {
		return false
	}
	x := d.unkeyedIndex
	var lost []int
	for c, hash := range x.hash(row) {
		if hash != noValue && hash != x.cells[best.at][c] {
			lost = append(lost, x.columns[c])
		}
	}
	if len(lost) == 0 {
		return isNamesake || best.filled >= leastKept
	}
	return isNamesake && len(lost) == 1 && best.filled >= leastKept && !isDated(d.layout.Columns[lost[0]].Type.Kind)
}

// hasLabelOf reports whether just one of the rows that the file adds without a key has some text of another, and its dates.
// That text may be the label of a jar, whose other cells have all been edited.
func (d *draft) hasLabelOf(row []value.Value) bool {
	x := d.indexUnkeyed()
	hashes := x.hash(row)
	hasOtherDate := func(at int32) bool {
		for c, i := range x.columns {
			if hashes[c] != noValue && hashes[c] != x.cells[at][c] && (tellsWhen(&d.layout.Columns[i]) || isWrittenDate(row[i])) {
				return true
			}
		}
		return false
	}
	for c, i := range x.columns {
		column := &d.layout.Columns[i]
		if hashes[c] == noValue || column.Type.Kind != value.KindText || tellsWhen(column) {
			continue
		}
		if sharing := x.sharing(c, hashes[c]); len(sharing) == 1 && !hasOtherDate(sharing[0]) {
			return true
		}
	}
	return false
}

// compareUnkeyed counts what the file does with a row that was added without a key, and that it has again or not.
// It reports false if the file can only have the row under the key that it was given.
func (o *overlap) compareUnkeyed(d *draft, row []value.Value, hasAgain bool) bool {
	switch {
	case hasAgain && (d.earlier == nil || d.HasUnkeyed()):
		o.repeated++
	case !d.HasUnkeyed():
		return false
	case d.nearestUnkeyed(row).filled > 0:
		o.changed++
		o.rewritten++
		o.isRefilled = o.isRefilled || d.Likeness(row) == origin.Unlike
	default: // it may have been edited in every cell
		o.dropped++
	}
	o.matters = true
	return true
}

// compareRow counts what the file does with the edit of one row, which the table now has as now.
func (o *overlap) compareRow(d *draft, key []byte, before, after, now []value.Value) error {
	switch holds := d.Holds(key); {
	case !holds && after == nil:
		o.repeated++
		o.matters = o.matters || now != nil
	case holds && after == nil, !holds && before == nil:
		o.dropped++
	case !holds && d.deletes: // it may have become another row, and have taken its tally along
		o.changed++
		o.matters = true
	case holds:
		row, err := origin.Row(d.layout, d.rows, key)
		if err != nil {
			return err
		}
		for _, i := range d.overlay.columns {
			wasEdited := before == nil || !before[i].Equal(after[i])
			if wasEdited && !d.Omits(key, i) {
				o.compareCell(d, i, before, after, now, row[i])
			}
		}
	}
	return nil
}

func (o *overlap) compareCell(d *draft, i int, before, after, now []value.Value, cell value.Value) {
	isCounter := d.layout.Columns[i].Type.Kind == value.KindCounter
	switch {
	case d.Shows(after[i], cell, i):
		o.repeated++
		o.matters = o.matters || isCounter || now == nil || !now[i].Equal(after[i])
	case before != nil && before[i].Equal(cell):
		o.dropped++
	default:
		o.changed++
		o.matters = o.matters || isCounter
	}
}

// judge says whether the file is a later save of an import for certain, and otherwise whether it may be one. It is
// certain only where the path says so and the edits bear that out, since one person's copy gets saved over another's.
func (im *importer) judge(s *earlierSave) (isSure, isPossible bool) {
	if im.base.record == nil {
		return false, im.mayAddAgain(s)
	}
	if last := im.lastImport(); last != nil && last.Edits == s.ID && last.Stamp == im.stamp && im.stamp != "" {
		return true, true // it has not been saved since
	}
	touches := s.repeated+s.changed > 0
	if im.wasAtPath(s) || im.path == "" && s.name() == "" && touches {
		return s.isBorneOut(), touches || s.dropped > 0
	}
	return false, s.matters && (s.repeated > 0 || s.dropped == 0)
}

// isBorneOut reports whether the file has an import's edits, and was not cleared and filled with other rows.
func (o *overlap) isBorneOut() bool {
	return o.repeated > 0 && o.dropped == 0 && o.rewritten <= o.repeated && !o.isRefilled
}

// mayAddAgain reports whether a file of unknown origin has enough of an import's new rows to be a later save of it.
func (im *importer) mayAddAgain(s *earlierSave) bool {
	isTelling := s.repeated > 1 || s.dropped == 0 || s.name() == filepath.Base(im.Name)
	return s.repeated > 0 && s.repeated >= s.dropped && isTelling || s.telling >= history.MostSampled
}

// lastImport returns the record of the last edits that were imported from the file's path. It is nil if there
// is none, or if an export has taken that file's place.
func (im *importer) lastImport() *origin.Record {
	last := im.records.AtPath(im.path).Last(func(r *origin.Record) bool { return r.Edits != "" || r.IsExport() })
	if last == nil || last.IsExport() {
		return nil
	}
	return last
}

// wasAtPath reports whether an import is of the file that was last imported from this path.
func (im *importer) wasAtPath(s *earlierSave) bool {
	last := im.lastImport()
	return last != nil && im.records.Lineage(last.Edits)[s.ID]
}

// askRepeat asks which of some imports the file is a later save of, besides those that it is known to be.
func (im *importer) askRepeat(d *draft, saves []*earlierSave) error {
	const mostChoices = 5
	q := &Question{Kind: AskRepeat, Why: "the file may repeat " + saves[0].describe() + ", and its edits must be made once"}
	for _, s := range saves[:min(len(saves), mostChoices)] {
		c := Choice{Text: "It is that file again, or a later save: take only what was edited since " + s.describe(), Answer: im.sameAs(d, s.ID),
			Who: im.who.Author, What: s.name()}
		if s.Commit != nil {
			c.Who = s.Commit.Author
			c.When = s.Commit.Time
		}
		if im.base.record != nil && s.dropped > 0 {
			c.Overwrites = int64(s.dropped)
			c.Losses = []string{fmt.Sprintf("takes back the edits of that import which the file lacks (%d)", s.dropped)}
		}
		q.Choices = append(q.Choices, c)
	}
	q.Choices = append(q.Choices, Choice{Text: "It is a separate file, and all its edits count", Answer: im.sameAs(d, SameAsNone)})
	return q
}

// sameAs returns the answer that names one more import, after those that the file is known to be a later save of.
func (im *importer) sameAs(d *draft, id string) Answer {
	return Answer{SameAs: strings.Join(append(d.earlier.ids(), id), ",")}
}
