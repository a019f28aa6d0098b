package tabletrail

import (
	"context"
	"encoding/json"
	"errors"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
)

// ResolveOptions say which conflict rows to settle, and how.
type ResolveOptions struct {
	// Take is "ours", "theirs" or "base". "both" keeps two rows that were taken for one, and passes over other conflicts.
	// "add" adds up both sides' changes to a count, and leaves open the conflicts that lack CanAdd.
	Take string
	// Value, if Take is empty, gives the value for each picked cell. A conflict that is not about one cell is then an error.
	Value func(Column) (Value, error)
	// Key goes with "both", for a conflict in a row that both sides added. Their row gets it, and takes their children along.
	Key []Value
	// A row is settled if it passes both Filter and Pick, which may be nil.
	Filter ConflictFilter
	Pick   func(*Conflict) bool
	// ID, if it is set, takes the place of Filter. It is that of one Conflict, which is found without listing the others.
	ID []byte
	// DryRun reports what would happen, and saves nothing.
	DryRun bool
	// Confirm may be nil. It is called in a dry run too.
	Confirm ConfirmFunc
}

// A ResolveResult is what Resolve did.
type ResolveResult struct {
	// Settled and Remaining count conflict rows.
	Settled   int `json:"resolved"`
	Remaining int `json:"conflicts"`
	// Deleted and Revived name the rows that went from their tables, and those that came back.
	Deleted []RowName `json:"deleted"`
	Revived []RowName `json:"revived"`
	// DroppedConstraints describes each constraint that went, after the name of its table.
	DroppedConstraints []string `json:"dropped_constraints,omitempty"`
	// UndoneEdits names the rows in which ours has undone an edit by hand in the merge. A null key stands for a column, table or view.
	UndoneEdits []RowName `json:"undone_edits,omitempty"`
	// NotAdded says why "add" left conflict rows open.
	NotAdded []NotAdded `json:"not_added,omitempty"`
	// Unnamed lists trail_rules and trail_keys if their rows were left open. Those are settled only by Filter.Table, Pick
	// or ID, or for ours on main.
	Unnamed []string `json:"not_named,omitempty"`
}

// NotAdded counts the conflict rows that the answer "add" left open for one reason.
type NotAdded struct {
	Reason string `json:"reason"`
	Rows   int    `json:"conflicts"`
}

func notAddedOf(left []conflict.NotAdded) []NotAdded {
	return convertAll(left, func(n conflict.NotAdded) NotAdded { return NotAdded(n) })
}

// A RowName tells people which row is meant.
type RowName struct {
	Table string `json:"table"`
	// Key is a JSON array.
	Key json.RawMessage `json:"key"`
}

func rowNamesOf(names []conflict.RowName) []RowName {
	return convertAll(names, func(name conflict.RowName) RowName { return RowName(name) })
}

// Resolve settles conflict rows of the open merge in bulk, all or nothing. A constraint that this breaks is settled for
// the same side, if the filter picks it too. Commit once none remains. The error may wrap ErrNoMerge.
func (db *DB) Resolve(ctx context.Context, o ResolveOptions) (ResolveResult, error) {
	if o.Take == "" && o.Value == nil {
		return ResolveResult{}, errors.New("say which side to take")
	}
	resolution := query.Resolution{
		Take: o.Take, Value: o.valueFor, Filter: query.ConflictFilter(o.Filter), ID: o.ID, DryRun: o.DryRun, Confirm: db.forWork(o.Confirm),
	}
	if o.Key != nil {
		key, err := json.Marshal(o.Key)
		if err != nil {
			return ResolveResult{}, err
		}
		resolution.Key = value.TextBytes(key)
	}
	if o.Pick != nil {
		resolution.Pick = func(row conflict.Row) bool { return o.Pick(conflictOf(row)) }
	}
	session := query.NewSession(db.repo, query.Options{})
	defer session.Close()
	done, err := session.Resolve(ctx, resolution)
	if err != nil {
		return ResolveResult{}, err
	}
	return ResolveResult{
		Settled: done.Settled, Remaining: done.Remaining, DroppedConstraints: done.DroppedConstraints, UndoneEdits: rowNamesOf(done.UndoneEdits),
		Deleted: rowNamesOf(done.Deleted), Revived: rowNamesOf(done.Revived), NotAdded: notAddedOf(done.NotAdded), Unnamed: done.Unnamed,
	}, nil
}

// TakeBackDecision puts the open merge and the tables back as they were before the last call or script that settled
// conflict rows. It can be repeated for the last twenty. The error wraps ErrNoDecision if the tables were changed in another way since.
func (e *Editor) TakeBackDecision() error { return e.work.TakeBackDecision() }

// DecisionsToTakeBack returns how many times [Editor.TakeBackDecision] would succeed.
func (s *State) DecisionsToTakeBack() (int, error) { return s.work.DecisionsToTakeBack() }

// valueFor asks the caller for the value that settles a conflict over one cell.
func (o ResolveOptions) valueFor(catalog *table.Catalog, row conflict.Row) (value.Value, error) {
	c := conflictOf(row)
	l := catalog.Table(c.Table)
	if l == nil || c.RowKey == "" || c.Column == "" {
		return value.Value{}, errors.New("only a clash over one cell can be given a value: choose a side for the others")
	}
	schema := schemaOf(l)
	i, err := schema.Position(c.Column)
	if err != nil {
		return value.Value{}, err
	}
	v, err := o.Value(schema.Columns[i])
	return value.Value(v), err
}
