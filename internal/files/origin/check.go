package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A File is what a file holds, laid over the rows that it is presumed to have begun as.
type File struct {
	// Record is nil if it is presumed to have begun as the table is now.
	Record *Record
	// Base are the presumed rows, and Edited the same with the file's edits.
	Base, Edited tree.Tree
	// Columns are those that the import would write, and Deletes says that it would delete the rows that the file lacks.
	Columns []int
	Deletes bool
	// Whole says that the file has every row of Base, and IsCopy that it is a copy of the table and no list of changes.
	Whole, IsCopy bool
	// HasAllColumns says that it has every column of some version of the table, as an export does.
	HasAllColumns bool
	// Saves are the IDs of the edits of its earlier saves, which Base has too.
	Saves map[string]bool
	Content
}

// Content answers questions about a file's rows.
type Content interface {
	// Holds reports whether the file has the row with this key, and Omits whether that leaves out a column.
	Holds(key []byte) bool
	Omits(key []byte, column int) bool
	// Shows reports whether a value in the file is another, or what a program would make of that.
	Shows(was, is value.Value, column int) bool
	// HasUnkeyed reports whether the file adds rows that have no key, and Likeness compares a row with the nearest of those.
	HasUnkeyed() bool
	Likeness(row []value.Value) Likeness
}

// A Likeness says how near two rows are.
type Likeness uint8

// The degrees of likeness.
const (
	Unlike  Likeness = iota
	Similar          // one may be an edit of the other
	Equal
)

// findings are what a file says of one step.
type findings struct {
	// stake describes a cell or row whose result depends on which side of the step the file began on.
	stake string
	// sign describes one that the file has as the far side of the step has it.
	sign string
	// witness says that the file has something as the near side has it, and keptCell that this is a cell.
	witness, keptCell bool
	// lacksAdded describes a row that the step added and the import would delete, and holdsAdded says that the file
	// has another such row.
	lacksAdded string
	holdsAdded bool
	// replacesAdded describes a row that the step added, and for which the file may have another under the same key.
	replacesAdded string
}

func setOnce(finding *string, format string, args ...any) {
	if *finding == "" {
		*finding = fmt.Sprintf(format, args...)
	}
}

// A search is one Check.
type search struct {
	*timeline
	file    *File
	seed    maphash.Seed
	touched []uint64 // sorted hashes of the keys of the rows that the file edits
	counts  bool     // the file has a COUNTER
	// isCertain says that the import must ask, whatever else is found. spent counts the edits that were examined since.
	isCertain bool
	spent     int
}

// mostExamined bounds the edits that are examined only to word a question better.
const mostExamined = 10_000

// errEnough ends a walk over the edits early.
var errEnough = errors.New("enough edits have been examined")

// Check returns nil if the result of an import is the same for every version that the file may have begun as.
//
// A version on the far side of some step gives another result if something is at stake in that step. A file with a
// sign of such a version may always have begun as it. Without a sign it may only if the version has left the database,
// and a file at an export's own path must also have no witness against it: a row or cell that it could not have had.
func Check(ctx context.Context, w *repo.Work, now table.Table, records Records, file *File) (*Doubt, error) {
	s := &search{file: file, seed: maphash.MakeSeed()}
	s.counts = slices.ContainsFunc(file.Columns, func(i int) bool { return now.Columns[i].Type.Kind == value.KindCounter })
	unedited := file.Base.Root() == file.Edited.Root()
	mayBeImported := slices.ContainsFunc(records, func(r *Record) bool { return !r.HeldIn.IsZero() })
	if unedited && (file.Record != nil && !mayBeImported || file.Record == nil && !s.counts) {
		return nil, nil
	}
	var err error
	if s.timeline, err = newTimeline(ctx, w, now, file.Record, file.Base, records); err != nil {
		return nil, err
	}
	s.among = s.rowsAtStake()
	if err := s.each(ctx, s.mayBeAtStake, s.examine); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(s.steps(), func(st *step) bool { return st.stake+st.sign+st.lacksAdded+st.replacesAdded != "" }) {
		return nil, nil
	}
	s.spent = 0
	s.among = nil
	if err := s.each(ctx, s.mayBeWitness, s.examine); err != nil {
		return nil, err
	}
	doubted, err := s.judge(ctx)
	if err != nil || len(doubted) == 0 {
		return nil, err
	}
	return s.describe(ctx, doubted, records)
}

// isTouched reports whether the file edits the row with this key. If the file's edits can't be read, all are.
func (s *search) isTouched(key []byte) bool {
	if s.touched == nil {
		s.touched = []uint64{}
		for change, err := range tree.Diff(s.file.Base, s.file.Edited) {
			if err != nil {
				s.touched = nil
				return true
			}
			s.touched = append(s.touched, maphash.Bytes(s.seed, change.Key))
		}
		slices.Sort(s.touched)
	}
	_, found := slices.BinarySearch(s.touched, maphash.Bytes(s.seed, key))
	return found
}

// rowsAtStake returns the keys of the only rows for which mayBeAtStake can be true, or nil if those are not a known few.
func (s *search) rowsAtStake() [][]byte {
	const most = 10_000
	if s.file.HasUnkeyed() || s.base == nil && s.counts || s.lineage == nil || !table.NewConverter(s.lineage.Layout, s.now.Layout).SameKeys() {
		return nil
	}
	keys := [][]byte{}
	for change, err := range tree.Diff(s.file.Base, s.file.Edited) {
		if err != nil || len(keys) == most {
			return nil
		}
		keys = append(keys, bytes.Clone(change.Key))
	}
	return keys
}

func (s *search) mayBeAtStake(st *step, change tree.Change) bool {
	switch {
	case change.Old == nil && !st.later:
		return s.mayLoseAdded(st) && s.isTouched(change.Key)
	case s.isTouched(change.Key):
		return true
	case change.Old == nil, change.New == nil && !st.later:
		return s.file.HasUnkeyed()
	}
	return s.base == nil && s.counts && st.rival && st.stake == "" && s.file.Holds(change.Key)
}

// mayLoseAdded reports whether the file may delete or replace a row that a step added, and none has been found yet.
func (s *search) mayLoseAdded(st *step) bool {
	mayReplace := s.file.mayBeCopy() && st.rival && st.replacesAdded == ""
	return s.file.Deletes && st.lacksAdded == "" || mayReplace
}

func (s *search) mayBeWitness(st *step, change tree.Change) bool {
	if change.Old == nil {
		return !st.witness && (st.later || s.file.Holds(change.Key))
	}
	return s.base != nil && !st.keptCell && s.file.Holds(change.Key)
}

// examine compares what a step did to one row with what the file and the presumed base have.
func (s *search) examine(st *step, e edit) error {
	base, baseErr := Row(s.now.Layout, s.file.Base, e.key)
	row, rowErr := s.fileRow(e.key)
	if err := errors.Join(baseErr, rowErr); err != nil {
		return err
	}
	if st.later {
		s.examineLater(st, e, base, row)
	} else {
		s.examineEarlier(st, e, base, row)
	}
	s.isCertain = s.isCertain || st.stake != "" && (st.sign != "" || s.base == nil && st.rival)
	if s.isCertain {
		s.spent++
	}
	if s.spent > mostExamined {
		return errEnough
	}
	return nil
}

// fileRow returns nil if the file lacks the row.
func (s *search) fileRow(key []byte) ([]value.Value, error) {
	if !s.file.Holds(key) {
		return nil, nil
	}
	return Row(s.now.Layout, s.file.Edited, key)
}

// examineEarlier is for a step that the base has. If the file began before it, the import would undo it.
func (s *search) examineEarlier(st *step, e edit, base, row []value.Value) {
	switch {
	case row == nil:
		s.examineLacked(st, e, base)
	case base == nil:
		if e.new == nil {
			setOnce(&st.sign, "it has %s, which was deleted", s.nameRow(e))
			st.stake = st.sign
		}
	case e.old == nil:
		st.holdsAdded = true
		s.examineMoved(st, e, base, row)
		st.witness = st.witness || s.agree(row, base) || s.agree(row, e.new)
		if s.file.mayBeCopy() && s.mayReplace(st, row, base) {
			setOnce(&st.replacesAdded, "it has %s, which may be a new row with the key of one that was added", Describe(s.now.Layout, row))
		}
	default:
		for _, i := range s.changedColumns(e, base) {
			s.examineEarlierCell(st, e, i, base[i], row[i])
		}
	}
}

// examineMoved is for a row that a step seems to have added. If the table has lost its key, the step may have corrected that.
func (s *search) examineMoved(st *step, e edit, base, row []value.Value) {
	hasMoves := st.commit != nil && !st.commit.Fields.Moves().IsZero()
	if hasMoves && s.base == nil && s.mayHaveLostKey() && !s.agree(row, base) {
		setOnce(&st.sign, "it changes %s, whose key may have been corrected", s.nameRow(e))
		st.stake = st.sign
	}
}

// examineLacked is examineEarlier for a row that the file lacks.
func (s *search) examineLacked(st *step, e edit, base []value.Value) {
	switch {
	case base == nil && e.new == nil:
		s.examineUnkeyed(st, e.old, "was deleted")
	case base == nil || !s.file.Deletes:
	case e.old == nil:
		setOnce(&st.lacksAdded, "it lacks %s, which was added", s.nameRow(e))
	default:
		setOnce(&st.stake, "it lacks %s, which was changed", s.nameRow(e))
		s.examineUnkeyed(st, e.old, "was changed")
	}
}

func (s *search) examineEarlierCell(st *step, e edit, i int, base, cell value.Value) {
	switch {
	case base.Equal(e.old[i]): // it has been put back since
	case cell.Equal(base):
		st.witness = true
		st.keptCell = true
		if s.base == nil && s.isCounter(i) {
			setOnce(&st.stake, "%s, which may be its own tally on %s, or the result of a change", s.nameCell(e, i, cell), show(e.old[i]))
		}
	case s.file.Shows(e.old[i], cell, i):
		setOnce(&st.sign, "%s, which is what it was before a change", s.nameCell(e, i, cell))
		st.stake = st.sign
	default:
		setOnce(&st.stake, "%s, a cell that was changed from %s", s.nameCell(e, i, cell), show(e.old[i]))
	}
}

// examineLater is for a step that the base lacks. If the file began after it, the import would take it for an edit.
// A cell that both changed becomes a conflict row. For a count the base still matters, since adding up the two sides goes by it.
func (s *search) examineLater(st *step, e edit, base, row []value.Value) {
	switch {
	case row == nil && base == nil && e.old == nil:
		if !s.examineUnkeyed(st, e.new, "was added") && s.file.Whole {
			st.witness = true
		}
	case row == nil:
	case base == nil && e.new == nil:
		setOnce(&st.sign, "it has %s, which was deleted", s.nameRow(e))
		st.stake = st.sign
	case base == nil:
		if s.agree(row, e.new) {
			setOnce(&st.sign, "it has %s as it was written", s.nameRow(e))
		}
	case e.new == nil:
		st.witness = true
	case e.old != nil:
		for _, i := range s.changedColumns(e, e.new) {
			s.examineLaterCell(st, e, i, base[i], row[i])
		}
	}
}

func (s *search) examineLaterCell(st *step, e edit, i int, base, cell value.Value) {
	switch {
	case base.Equal(e.new[i]):
		switch {
		case cell.Equal(base):
		case s.file.Shows(e.old[i], cell, i):
			setOnce(&st.sign, "%s, which was taken out again", s.nameCell(e, i, cell))
			st.stake = st.sign
		case s.isNewer(i):
			setOnce(&st.sign, "%s, in a newer column, where %s was taken out", s.nameCell(e, i, cell), show(e.old[i]))
			st.stake = st.sign
		}
	case cell.Equal(base):
		st.witness = true
		st.keptCell = true
	default:
		if s.file.Shows(e.new[i], cell, i) {
			setOnce(&st.sign, "%s, which is also the result of a change", s.nameCell(e, i, cell))
		}
		if s.isCounter(i) {
			setOnce(&st.stake, "%s, which may or may not include a change", s.nameCell(e, i, cell))
		}
	}
}

// examineUnkeyed looks for a row from the far side of a step among those that the file adds without a key.
func (s *search) examineUnkeyed(st *step, far []value.Value, how string) (found bool) {
	if !s.file.HasUnkeyed() {
		return false
	}
	switch s.file.Likeness(far) {
	case Equal:
		setOnce(&st.sign, "it has %s, which %s", Describe(s.now.Layout, far), how)
		st.stake = st.sign
	case Similar:
		setOnce(&st.stake, "it has a row like %s, which %s", Describe(s.now.Layout, far), how)
	default:
		return false
	}
	return true
}

// changedColumns returns the columns that the file gives for a row, and that an edit changed. If the edit deleted the
// row, those are the columns in which it has since come back changed.
func (s *search) changedColumns(e edit, since []value.Value) []int {
	after := e.new
	if after == nil {
		after = since
	}
	var changed []int
	for _, i := range s.file.Columns {
		if !e.old[i].Equal(after[i]) && !s.file.Omits(e.key, i) {
			changed = append(changed, i)
		}
	}
	return changed
}

func (s *search) agree(a, b []value.Value) bool {
	return !slices.ContainsFunc(s.file.Columns, func(i int) bool { return !a[i].Equal(b[i]) })
}

// mayReplace reports whether the file's row may be another thing than one with its key. Cells in common are no proof if
// it overwrites any value, since two samples may well share a day and a site. At the path of an export that had
// the row, that holds if an export without it is still away. Otherwise it takes most of its values besides counts to
// suggest that an older file was saved there.
func (s *search) mayReplace(st *step, row, other []value.Value) bool {
	isAnyEnough := s.base == nil || s.height(st) > s.lowestAway
	var values, overwritten int
	for _, i := range s.file.Columns {
		if s.isCounter(i) && !isAnyEnough || s.now.InKey(i) || other[i].IsNull() {
			continue
		}
		values++
		if !row[i].Equal(other[i]) {
			overwritten++
		}
	}
	if !isAnyEnough {
		return overwritten > 1 && 2*overwritten > values
	}
	return overwritten > 0 || s.base == nil && !s.agree(row, other) && !s.shareCell(row, other)
}

// shareCell reports whether two rows have the same value in a column that is in no key. A unique code is no sign, since
// two people who each add a row pick the next code just as they pick the next key. Neither is a default.
func (s *search) shareCell(a, b []value.Value) bool {
	return slices.ContainsFunc(s.file.Columns, func(i int) bool {
		isTyped := !a[i].IsNull() && !a[i].Equal(rowops.DecodeCell(s.now.Columns[i].Fill))
		return !s.isInAnyKey(i) && isTyped && a[i].Equal(b[i])
	})
}

func (s *search) isInAnyKey(i int) bool {
	return slices.ContainsFunc(s.now.Paths, func(p *table.Path) bool { return p.Unique && slices.Contains(p.Columns, i) })
}

// isNewer reports whether the presumed base lacks a column, and so can't say what the file's cell was edited from.
func (s *search) isNewer(i int) bool {
	return s.file.Record != nil && table.MatchColumns(s.file.Record.Layout, s.now.Layout)[i] < 0
}

func (s *search) isCounter(i int) bool { return s.now.Columns[i].Type.Kind == value.KindCounter }
