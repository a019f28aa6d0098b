package table

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
)

// A Keyring has one laptop's keys to the cells of PRIVATE columns. It is safe for concurrent use.
// Only what a person writes or looks at goes through it. To a merge, a sealed cell is text like any other.
type Keyring interface {
	// CheckGroup returns an error unless the survey has such a group of readers.
	CheckGroup(group string) error
	// Seal returns the cell for a value that is not NULL. A cell that is sealed already stays as it is.
	Seal(group string, v value.Value) (value.Value, error)
	// Reveal returns the value of a sealed cell. It reports false for any other, and if this laptop can't read it.
	Reveal(cell value.Value) (value.Value, bool)
	// HasKeyOf reports whether this laptop has the key that a sealed cell names. If Reveal fails all the same, the cell is damaged.
	HasKeyOf(cell value.Value) bool
}

// noKeys is the Keyring of an Env that was given none.
type noKeys struct{}

func (noKeys) CheckGroup(string) error {
	return errors.New("nothing here has the keys of private columns")
}

func (k noKeys) Seal(group string, _ value.Value) (value.Value, error) {
	return value.Value{}, k.CheckGroup(group)
}

func (noKeys) Reveal(value.Value) (value.Value, bool) { return value.Value{}, false }

func (noKeys) HasKeyOf(value.Value) bool { return false }

// seal is Fit for a PRIVATE column.
func (env *Env) seal(t value.Type, v value.Value) (fitted value.Value, err error) {
	if value.LooksSealed(v) {
		fitted, err = t.Coerce(v)
	} else if fitted, err = t.CoercePlain(v); err == nil && v.Class() == value.ClassText {
		err = t.Typed().KeepsTime(v.Bytes(), fitted)
	}
	if err != nil || v.IsNull() {
		return value.Value{}, err
	}
	return env.Keys.Seal(t.Group(), fitted)
}

// Shown returns the value of a sealed cell that this laptop can read, and any other cell as it is.
func (env *Env) Shown(cell value.Value) value.Value {
	if value.LooksSealed(cell) {
		if plain, ok := env.Keys.Reveal(cell); ok {
			return plain
		}
	}
	return cell
}

// ShownIn is Shown for a cell of the named column or, if that name is empty, for a row as a JSON object.
// It reveals only what is in a PRIVATE column of l, which may be nil.
func (env *Env) ShownIn(l *Layout, column string, v value.Value) value.Value {
	if l == nil || v.Class() != value.ClassText {
		return v
	}
	for _, i := range l.ColumnsOf(value.KindPrivate) {
		if l.Position(column) == i && value.LooksSealed(v) {
			return env.Shown(v)
		}
		if l.Position(column) < 0 {
			v = env.shownInObject(l.Columns[i].Name, v)
		}
	}
	return v
}

func (env *Env) shownInObject(column string, object value.Value) value.Value {
	member := append(value.Text(column).AppendJSON(nil), ':')
	before, after, found := bytes.Cut(object.Bytes(), append(member, '"'))
	cell, rest, _ := bytes.Cut(after, []byte{'"'})
	if plain, ok := env.Keys.Reveal(value.TextBytes(cell)); found && ok {
		return value.TextBytes(slices.Concat(before, member, plain.AppendJSON(nil), rest))
	}
	return object
}

// CheckPrivate refuses whatever would need the value of a PRIVATE column, since most laptops don't have that.
func (l *Layout) CheckPrivate() error {
	for _, i := range l.ColumnsOf(value.KindPrivate) {
		c := l.Columns[i]
		isIndexed := slices.ContainsFunc(l.Paths, func(p *Path) bool { return slices.Contains(p.Columns, i) })
		isChecked := slices.ContainsFunc(l.Checks, func(check Check) bool {
			return slices.ContainsFunc(sqltext.Identifiers(check.Expr), func(t sqltext.Token) bool { return l.Position(t.Unquoted()) == i })
		})
		if isIndexed || isChecked || c.Default != "" {
			return fmt.Errorf("%s.%s is private, so it can have NOT NULL, but no key, index, default, CHECK or foreign key", l.Name, c.Name)
		}
	}
	return nil
}

// CheckNewPrivate refuses a change of the definitions that misuses a PRIVATE column, or names a group that isn't there.
func (env *Env) CheckNewPrivate(before, after *Catalog) error {
	for at, source := range MatchTables(before, after) {
		l := after.Tables[at]
		if source >= 0 && (before.Tables[source] == l || before.Tables[source].CheckPrivate() != nil) { // as a merge may leave it
			continue
		}
		if err := l.CheckPrivate(); err != nil {
			return err
		}
		for _, i := range l.ColumnsOf(value.KindPrivate) {
			if err := env.Keys.CheckGroup(l.Columns[i].Type.Group()); err != nil {
				return fmt.Errorf("%s.%s: %w", l.Name, l.Columns[i].Name, err)
			}
		}
	}
	return nil
}

// MadePrivate names, as TABLE.COLUMN, the PRIVATE columns that were of another type in an earlier catalog.
func MadePrivate(before, after *Catalog) (names []string) {
	if before == after {
		return nil
	}
	for at, source := range MatchTables(before, after) {
		l := after.Tables[at]
		for _, i := range l.ColumnsOf(value.KindPrivate) {
			if source < 0 {
				break
			}
			was := before.Tables[source]
			if from := MatchColumns(was, l)[i]; from >= 0 && was.Columns[from].Type.Kind != value.KindPrivate {
				names = append(names, l.Name+"."+l.Columns[i].Name)
			}
		}
	}
	return names
}
