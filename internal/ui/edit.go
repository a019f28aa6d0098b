package ui

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail"
)

// A cellEdit gives a cell another Value. Was is what the person saw there, or its digest if that was cut short.
// Pasted means that nobody chose its letters with the list of parents in view, so that they must be a whole name.
// Parent is the row that the person saw the Value stand for, since its key may be another's by now.
type cellEdit struct {
	Column     string
	Was, Value cell
	Pasted     bool
	Parent     *reference
}

func (e cellEdit) saw(v tabletrail.Value) bool {
	if tooLong(v, gridBytes) && sameCell(e.Was, new(digestBytes(v.Bytes()))) {
		return true
	}
	return sameCell(e.Was, cellOf(v))
}

// A rowEdit sets cells of one row together, if they still hold what the person saw. Without a Key it adds a row, whose
// other columns get their defaults. With Remove, which is the row's Seen, it takes back a row that was added.
// Anyway means that the person knows that their own earlier value waits for review there. Sighting is that of the row
// which was meant, since its key may be another row's by now.
type rowEdit struct {
	Key    tabletrail.RowID
	Cells  []cellEdit
	Remove string
	Anyway bool

	Sighting tabletrail.Sighting
}

// An editOutcome has the Problem with a rowEdit, or what it did. It has neither if another's problem stopped it.
type editOutcome struct {
	Problem *failure `json:"problem"`
	// Row is as it is stored, or nil if it was removed.
	Row *shownRow `json:"row"`
	// Before has the whole of each value that was replaced, or of the row that was removed. It is what an undo needs.
	Before []cell `json:"before"`
	// Referred says, by position, which rows the row referred to before.
	Referred map[int]reference `json:"referred,omitempty"`
}

// errRefused ends a call of which some edit has a problem.
var errRefused = errors.New("an edit was refused")

// editRows saves all the edits in one durable step, or none. It says what is wrong with each one that stops them.
// Exact means that the values came from the table, so that none stands for another.
func (s *Server) editRows(ctx context.Context, db *tabletrail.DB, in struct {
	Table   string
	Rows    []rowEdit
	Exact   bool
	Columns seenColumns
}) (outcomes []editOutcome, err error) {
	err = db.Edit(ctx, func(e *tabletrail.Editor) error {
		w, err := newRowWriter(e, in.Table, in.Columns)
		if err != nil {
			return err
		}
		if !in.Exact {
			if err := s.readyForTyping(ctx, &w, in.Rows); err != nil {
				return err
			}
		}
		strayed, err := strayedEdits(ctx, e.State(), in.Table, in.Rows)
		if err != nil {
			return err
		}
		w.strayed = strayed
		var refusal error
		for _, edit := range in.Rows {
			outcome, err := w.apply(ctx, edit)
			if err != nil {
				return err
			}
			if outcome.Problem != nil {
				refusal = errRefused
			}
			outcomes = append(outcomes, outcome)
		}
		return refusal
	})
	if !errors.Is(err, errRefused) {
		return outcomes, err
	}
	for i, outcome := range outcomes {
		outcomes[i] = editOutcome{Problem: outcome.Problem}
	}
	return outcomes, nil
}

// errStrayed says that a row may not be the one for which an edit was meant.
var errStrayed = errors.New("the row under that key may not be the one that this was typed for")

// strayedEdits returns the keys of the edits that aren't surely for the rows which have those keys now.
func strayedEdits(ctx context.Context, state *tabletrail.State, table string, edits []rowEdit) (map[string]bool, error) {
	witness, err := state.Witness(table)
	if err != nil {
		return nil, err
	}
	strayed := map[string]bool{}
	for _, edit := range edits {
		if edit.Sighting == "" {
			continue
		}
		known, err := witness.Knows(ctx, edit.Sighting, edit.Key)
		if err != nil {
			return nil, err
		}
		strayed[string(edit.Key)] = !known
	}
	return strayed, nil
}

// knownRows reports whether the row that has each key is surely the one that was seen.
func knownRows(ctx context.Context, state *tabletrail.State, in struct {
	Table string
	Rows  []struct {
		Key      tabletrail.RowID
		Sighting tabletrail.Sighting
	}
}) ([]bool, error) {
	witness, err := state.Witness(in.Table)
	if err != nil {
		return nil, err
	}
	known := make([]bool, len(in.Rows))
	for i, row := range in.Rows {
		if known[i], err = witness.Knows(ctx, row.Sighting, row.Key); err != nil {
			return nil, err
		}
	}
	return known, nil
}

// readyForTyping prepares a writer for edits that a person typed or pasted.
func (s *Server) readyForTyping(ctx context.Context, w *rowWriter, edits []rowEdit) (err error) {
	state := w.editor.State()
	t := w.was
	for _, c := range t.Columns {
		if isDate(c.Plain()) {
			settleDateOrder(c, edits)
		}
	}
	w.finder = newParentFinder()
	if !state.Merging() {
		w.ownHeld, err = s.ownHeld.get(ctx, state, t)
	}
	return err
}

// A rowWriter makes the edits of one call.
type rowWriter struct {
	editor *tabletrail.Editor
	table  string
	// finder is nil if a foreign key's value must be the key itself.
	finder  *parentFinder
	ownHeld ownHeldRows
	strayed map[string]bool
	seen    seenColumns
	// was is the table before the call, and referees and parents know the rows that it referred to then.
	was      *tabletrail.Table
	referees referees
	parents  parentCheck
}

func newRowWriter(e *tabletrail.Editor, table string, seen seenColumns) (w rowWriter, err error) {
	state := e.State()
	w = rowWriter{editor: e, table: table, seen: seen, parents: parentCheck{state, map[string]tabletrail.Witness{}}}
	if w.was, err = state.Working().Table(table); err != nil {
		return w, err
	}
	if err := seen.follow(state, table); err != nil {
		return w, err
	}
	w.referees, err = refereesOf(state, w.was)
	return w, err
}

// apply makes one edit. An error means that the whole call must save nothing.
func (w rowWriter) apply(ctx context.Context, edit rowEdit) (editOutcome, error) {
	if edit.Remove != "" {
		return w.remove(ctx, edit)
	}
	cells, err := w.seen.renamed(w.was, edit.Cells)
	if err != nil {
		return editOutcome{Problem: failureOf(err)}, nil
	}
	edit.Cells = cells
	id, before, err := w.write(ctx, edit)
	if err != nil {
		return editOutcome{Problem: failureOf(err)}, ctx.Err()
	}
	shown, err := rowAt(ctx, w.editor.State(), rowRef{w.table, id}, gridBytes)
	if err != nil {
		return editOutcome{}, err
	}
	w.seen.arrange(w.was, &shown)
	referred, err := w.referredBy(ctx, edit.Key)
	return editOutcome{Row: &shown, Before: before, Referred: referred}, err
}

// referredBy returns the references that a row had before the call, if it was there.
func (w rowWriter) referredBy(ctx context.Context, id tabletrail.RowID) (map[int]reference, error) {
	if len(id) == 0 || len(w.referees) == 0 {
		return nil, nil
	}
	old, err := w.was.Row(id)
	if err != nil || old == nil {
		return nil, err
	}
	references, err := w.referees.see(ctx, old.Values)
	return rearranged(w.seen, w.was, references), err
}

// write adds or updates a row.
func (w rowWriter) write(ctx context.Context, edit rowEdit) (id tabletrail.RowID, before []cell, err error) {
	state := w.editor.State()
	t, err := state.Working().Table(w.table)
	if err != nil {
		return nil, nil, err
	}
	var amounts map[int]int64
	if len(edit.Key) > 0 {
		if before, err = w.replaced(state, edit); err != nil {
			return nil, nil, err
		}
		if edit.Cells, amounts, err = takeAdditions(t, edit.Cells, w.finder == nil); err != nil {
			return nil, nil, err
		}
	} else {
		edit.Cells = withPlainCounts(t, edit.Cells)
	}
	cells, err := w.read(ctx, state.Working(), t, edit.Cells)
	if err != nil {
		return nil, nil, err
	}
	if err := w.parents.require(ctx, t, edit.Cells); err != nil {
		return nil, nil, err
	}
	if id, err = w.store(ctx, edit.Key, cells, amounts); err != nil {
		return nil, nil, attempt{state.Working(), t, edit.Key, cells}.reword(err)
	}
	return id, before, requireLinksKept(ctx, state.Working(), w.editor.State().Working(), t)
}

// store inserts a row if id is empty. Otherwise it sets some of that row's cells, and adds amounts to others.
func (w rowWriter) store(ctx context.Context, id tabletrail.RowID, cells map[int]tabletrail.Value, amounts map[int]int64) (_ tabletrail.RowID, err error) {
	switch {
	case len(id) == 0:
		return w.editor.Insert(ctx, w.table, cells)
	case len(cells) > 0:
		if id, err = w.editor.Update(ctx, w.table, id, cells); err != nil {
			return nil, err
		}
	}
	for _, i := range slices.Sorted(maps.Keys(amounts)) {
		if err := w.editor.Add(ctx, w.table, id, i, amounts[i]); err != nil {
			return nil, err
		}
	}
	return id, nil
}

// replaced returns the values that an edit would replace. The error wraps ErrStale unless they are those that were seen.
func (w rowWriter) replaced(state *tabletrail.State, edit rowEdit) (before []cell, err error) {
	t, old, err := rowRef{w.table, edit.Key}.find(state)
	if err != nil {
		return nil, err
	}
	if w.strayed[string(edit.Key)] {
		return nil, errStrayed
	}
	for _, c := range edit.Cells {
		i, err := t.Position(c.Column)
		if err != nil {
			return nil, err
		}
		if !c.saw(old.Values[i]) {
			return nil, fmt.Errorf("the cell was changed meanwhile, so %w", tabletrail.ErrStale)
		}
		before = append(before, cellOf(old.Values[i]))
	}
	if edit.Anyway {
		return before, nil
	}
	return before, w.ownHeld.requireUndisputed(t, old, edit)
}

// read returns the values that were typed, by position.
func (w rowWriter) read(ctx context.Context, data *tabletrail.Snapshot, t *tabletrail.Table, edits []cellEdit) (map[int]tabletrail.Value, error) {
	parents := parentsOf(data, t.Schema)
	cells := map[int]tabletrail.Value{}
	for _, edit := range edits {
		i, err := t.Position(edit.Column)
		if err != nil {
			return nil, err
		}
		switch parent := parents[i]; {
		case edit.Value == nil:
			cells[i] = tabletrail.Value{}
		case w.finder == nil:
			cells[i], err = t.Columns[i].Parse(*edit.Value)
		case parent != nil:
			cells[i], err = w.finder.keyFor(ctx, t.Columns[i], parent.Table, *edit.Value, lookup{mayBeNew: parent.Name == t.Name, whole: edit.Pasted})
		default:
			if err = refuseDoubtful(t, i, edit); err == nil {
				cells[i], err = parseCell(t.Columns[i], edit.Value)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return cells, nil
}

// remove deletes a row that is as it was added, and that nothing has come to depend on.
func (w rowWriter) remove(ctx context.Context, edit rowEdit) (editOutcome, error) {
	before := w.editor.State()
	old, err := deleteSeen(ctx, w.editor, rowRef{w.table, edit.Key}, edit.Remove)
	if err != nil {
		return editOutcome{Problem: failureOf(err)}, ctx.Err()
	}
	diff, err := before.Working().Diff(ctx, w.editor.State().Working())
	if err != nil {
		return editOutcome{}, err
	}
	tables, err := diff.Summarize(ctx)
	if err != nil {
		return editOutcome{}, err
	}
	if len(tables) != 1 || tables[0].Deleted != 1 || tables[0].Changed != 0 {
		return editOutcome{}, errors.New("other rows have come to depend on what was added, so nothing was taken back")
	}
	referred, err := w.referredBy(ctx, edit.Key)
	return editOutcome{Before: w.seen.cells(w.was, clipAll(old.Values, tabletrail.MaxRowSize)), Referred: referred}, err
}

// deleteSeen deletes a row if it is as it was seen, and returns it.
func deleteSeen(ctx context.Context, e *tabletrail.Editor, ref rowRef, seen string) (*tabletrail.Row, error) {
	before := e.State()
	t, old, err := ref.find(before)
	if err != nil {
		return nil, err
	}
	if digestValues(old.Values) != seen {
		return nil, fmt.Errorf("the row was changed meanwhile, so %w", tabletrail.ErrStale)
	}
	return old, attempt{data: before.Working(), table: t, id: ref.Key}.reword(e.Delete(ctx, ref.Table, ref.Key))
}

// deleteRow deletes a row, with all that goes along through foreign keys. Row is the row's Seen, and Seen that of the effects.
func deleteRow(ctx context.Context, db *tabletrail.DB, in struct {
	rowRef
	Row, Seen string
}) (result effects, err error) {
	err = db.Edit(ctx, func(e *tabletrail.Editor) error {
		before := e.State()
		if _, err := deleteSeen(ctx, e, in.rowRef, in.Row); err != nil {
			return err
		}
		return result.approve(ctx, before, e.State(), in.Row, in.Seen)
	})
	return result, unlessTried(err)
}
