// Package members says who belongs to a survey, and whose keys made which commits. docs/members.md says whom that
// stops, and whom it doesn't.
//
// The members are the rows of one table, trail_keys, which is committed, synced and merged like any other. A [Roster]
// reads it. A [Signer] signs each commit as it is written, and a [Prover] holds signatures against a roster.
package members

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Kind says what a key is, and how it came to be listed.
type Kind string

// The kinds of key.
const (
	// Invitation is the key in an invitation. It signs no commit, and vouches for one laptop.
	Invitation Kind = "invitation"
	// Joined is a laptop's key that an invitation vouched for. It is revoked if that is.
	Joined Kind = "joined"
	// Admitted is a laptop's key that a curator let in.
	Admitted Kind = "admitted"
	// Taken says that a laptop which was admitted already has used up another invitation. It grants nothing.
	Taken Kind = "taken"
	// Rejoined says that an invitation has let a laptop in again. That is a row of its own, since the laptop may not have
	// heard of its revocation.
	Rejoined Kind = "rejoined"
)

// A Row is one key of one person.
type Row struct {
	Address string
	// Key is followed, if the kind is Taken or Rejoined, by a slash and the invitation's.
	Key     signature.Key
	Name    string
	Kind    Kind
	Revoked bool
	// Invitation is the one that the laptop used up, and Proof is that key's signature of this row. An invitation's own
	// row has in Proof the id of the host key that it carries, if any.
	Invitation signature.Key
	Proof      []byte
	// Region is the only one that an invitation or an admission is to, if any. It is stored after the kind and a slash.
	Region string
}

// Laptop returns the key that the row is about.
func (row Row) Laptop() signature.Key {
	key, _, _ := strings.Cut(string(row.Key), "/")
	return signature.Key(key)
}

// Layout returns the table's. It has fixed IDs, so that two laptops that each write a first row make the same table.
var Layout = sync.OnceValue(func() *table.Layout {
	column := func(name string, kind value.Kind, notNull bool) table.Column {
		return table.Column{ID: table.ID("key_" + name), Name: name, Type: value.Type{Kind: kind}, NotNull: notNull}
	}
	l, err := table.Compile(table.Schema{
		ID:   table.KeysTable,
		Name: table.KeysTable,
		Columns: []table.Column{
			column("email", value.KindText, false),
			column("key", value.KindText, false),
			column("name", value.KindText, true),
			column("kind", value.KindText, true),
			column("revoked", value.KindInteger, true),
			column("invitation", value.KindText, false),
			column("proof", value.KindBlob, false),
		},
		Key: []string{"email", "key"},
	})
	if err != nil {
		panic(err) // the schema is a constant
	}
	return l
})

func (row Row) values() []value.Value {
	values := []value.Value{value.Text(row.Address), value.Text(string(row.Key)), value.Text(row.Name), value.Text(string(row.Kind)), value.Int(0), {}, {}}
	if row.Region != "" {
		values[3] = value.Text(string(row.Kind) + "/" + row.Region)
	}
	if row.Revoked {
		values[4] = value.Int(1)
	}
	if row.Invitation != "" {
		values[5] = value.Text(string(row.Invitation))
	}
	if row.Invitation != "" || len(row.Proof) > 0 {
		values[6] = value.Blob(row.Proof)
	}
	return values
}

// Cells returns the value of the row's entry in the table's tree.
func (row Row) Cells() []byte { return Layout().AppendCells(nil, row.values()) }

// TreeKey returns that entry's key.
func (row Row) TreeKey() []byte {
	return value.AppendKey(value.AppendKey(nil, value.Text(row.Address)), value.Text(string(row.Key)))
}

// DecodeRow reads an entry of the table's tree.
func DecodeRow(key, cells []byte) (Row, error) {
	stored := Layout().NewRow()
	if err := stored.Reset(key, cells); err != nil {
		return Row{}, err
	}
	text := func(i int) string { return string(stored.Column(i).Bytes()) }
	kind, region, _ := strings.Cut(text(3), "/")
	return Row{
		Address:    text(0),
		Key:        signature.Key(text(1)),
		Name:       text(2),
		Kind:       Kind(kind),
		Region:     region,
		Revoked:    !stored.Column(4).Equal(value.Int(0)),
		Invitation: signature.Key(text(5)),
		Proof:      []byte(text(6)),
	}, nil
}

// A Roster is the members as one version of the survey has them. The zero Roster has none.
type Roster struct {
	rows *tree.Tree
	// branch is the roster of another branch, whose laptops may have joined there alone.
	branch *Roster
	// elsewhere, unless it is nil, returns the rows with which laptops have joined on yet other branches, oldest first.
	elsewhere func() ([]Row, error)
	// ignoresRevocations is set if Person returns no row as revoked.
	ignoresRevocations bool
}

// RosterIn returns the roster whose table has these rows.
func RosterIn(rows tree.Tree) Roster { return Roster{rows: &rows} }

// RosterOf returns that of a snapshot. A table that is declared otherwise than it should be lists nobody.
func RosterOf(data table.Snapshot) Roster {
	at := data.Catalog.Position(table.KeysTable)
	if at < 0 || !table.SameSchema(data.Catalog.Tables[at], Layout()) {
		return Roster{}
	}
	return RosterIn(data.At(at).Rows)
}

// On returns main's roster as it counts on another branch. Somebody who works only there has joined only there, so a
// person also has the laptops that the branch lists, if an invitation which is still unused on main vouches for them.
func (r Roster) On(branch Roster) Roster {
	r.branch = &branch
	return r
}

// WithJoinsOn returns the roster as it counts beside the heads of the survey's shared branches. An invitation that was
// used on any of those is used. heads is called only if somebody with an unused invitation is asked about.
func (r Roster) WithJoinsOn(ctx context.Context, g *history.Graph, heads func() (main *history.Commit, others []*history.Commit, err error)) Roster {
	r.elsewhere = sync.OnceValues(func() ([]Row, error) {
		main, others, err := heads()
		if main == nil || len(others) == 0 {
			return nil, err
		}
		return joinsBeyond(ctx, g, main, others)
	})
	return r
}

// IgnoringRevocations returns the roster for telling who made work that has landed, which no later revocation changes.
func (r Roster) IgnoringRevocations() Roster {
	r.ignoresRevocations = true
	return r
}

// Is reports whether two rosters are alike.
func (r Roster) Is(other Roster) bool { return r.root() == other.root() }

func (r Roster) root() chunk.Hash {
	if r.rows == nil {
		return chunk.Hash{}
	}
	return r.rows.Root()
}

// All yields every row, in order of address. An error ends the sequence.
func (r Roster) All() iter.Seq2[Row, error] { return r.withPrefix(nil) }

func (r Roster) withPrefix(prefix []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if r.rows == nil {
			return
		}
		cursor := r.rows.Cursor()
		for more := cursor.Seek(prefix); more && bytes.HasPrefix(cursor.Key(), prefix); more = cursor.Next() {
			row, err := DecodeRow(cursor.Key(), cursor.Value())
			if !yield(row, err) || err != nil {
				return
			}
		}
		if err := cursor.Err(); err != nil {
			yield(Row{}, err)
		}
	}
}

// Person returns the rows of one address.
func (r Roster) Person(address string) (p Person, err error) {
	for row, err := range r.withPrefix(value.AppendKey(nil, value.Text(address))) {
		if err != nil {
			return nil, err
		}
		if row.Address == address {
			row.Revoked = row.Revoked && !r.ignoresRevocations
			p = append(p, row)
		}
	}
	if r.branch != nil {
		onBranch, err := r.branch.Person(address)
		if err != nil {
			return nil, err
		}
		p = p.WithJoins(onBranch)
	}
	if r.elsewhere == nil || !p.HasUnusedInvitation() {
		return p, nil
	}
	rows, err := r.elsewhere()
	return p.WithJoins(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return row.Address != address })), err
}

// With returns the roster once some changes are made to its table.
func (r Roster) With(ctx context.Context, changes tree.Changes) (Roster, error) {
	if r.rows == nil {
		return r, nil
	}
	rows, err := r.rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for change, err := range changes {
			if !yield(tree.Edit{Key: change.Key, Value: change.New}, err) {
				return
			}
		}
	})
	return RosterIn(rows), err
}

// Following returns the roster with the changes that lead from one other to the next, except at the keys that fixed lists,
// and to the people whom it has shut out.
func (r Roster) Following(ctx context.Context, from, to, fixed Roster) (Roster, error) {
	if r.rows == nil || from.rows == nil || to.rows == nil || fixed.rows == nil {
		return r, nil
	}
	changed, err := r.With(ctx, func(yield func(tree.Change, error) bool) {
		for change, err := range tree.Diff(*from.rows, *to.rows) {
			isFixed := false
			if err == nil {
				isFixed, err = fixed.overrules(change)
			}
			if !isFixed && !yield(change, err) {
				return
			}
		}
	})
	r.rows = changed.rows
	return r, err
}

func (r Roster) overrules(change tree.Change) (bool, error) {
	cells := change.New
	if cells == nil {
		cells = change.Old
	}
	row, err := DecodeRow(change.Key, cells)
	if err != nil {
		return false, err
	}
	person, err := RosterIn(*r.rows).Person(row.Address)
	_, listed := person.Row(row.Key)
	isShutOut := len(person) > 0 && !person.HasLaptop() && !person.HasUnusedInvitation()
	return listed || isShutOut, err
}

// RevokedAsIn returns the roster without the revocations of the keys that another has not revoked. A key that this one
// lists only as revoked, and the other not at all, is left out.
func (r Roster) RevokedAsIn(ctx context.Context, other Roster) (Roster, error) {
	if r.rows == nil || other.rows == nil {
		return r, nil
	}
	return r.With(ctx, func(yield func(tree.Change, error) bool) {
		for change, err := range tree.Diff(*r.rows, *other.rows) {
			var row Row
			if err == nil && change.Old != nil {
				row, err = DecodeRow(change.Key, change.Old)
			}
			wasRevoked := row.Revoked
			row.Revoked = false
			undoes := wasRevoked && (change.New == nil || table.SameCells(row.Cells(), change.New))
			if (err != nil || undoes) && !yield(change, err) {
				return
			}
		}
	})
}

// A Person is the rows of one address.
type Person []Row

// Row returns the one with a key.
func (p Person) Row(key signature.Key) (Row, bool) {
	at := slices.IndexFunc(p, func(row Row) bool { return row.Key == key })
	if at < 0 {
		return Row{}, false
	}
	return p[at], true
}

// Laptops returns the rows of laptops' keys, revoked ones too.
func (p Person) Laptops() Person {
	return slices.DeleteFunc(slices.Clone(p), func(row Row) bool { return row.Kind != Joined && row.Kind != Admitted })
}

// MaySign reports whether a laptop's key is the person's, and is not revoked.
func (p Person) MaySign(key signature.Key) bool {
	return slices.ContainsFunc(p, func(row Row) bool {
		if row.Revoked || row.Laptop() != key {
			return false
		}
		invitation, _ := p.Row(row.Invitation)
		return row.Kind == Admitted || (row.Kind == Joined || row.Kind == Rejoined) && !invitation.Revoked
	})
}

// HasLaptop reports whether any key may sign for the person.
func (p Person) HasLaptop() bool {
	return slices.ContainsFunc(p, func(row Row) bool { return p.MaySign(row.Laptop()) })
}

// Put returns a snapshot with these rows written, and with the table if it lacked that.
func Put(ctx context.Context, data table.Snapshot, rows ...Row) (_ table.Snapshot, err error) {
	if data.Catalog.Table(table.KeysTable) == nil {
		if data, err = data.With(table.Table{Layout: Layout(), Rows: data.Env.Trees.Open(chunk.Hash{})}); err != nil {
			return data, err
		}
	}
	t, err := data.Table(table.KeysTable)
	if err != nil {
		return data, err
	}
	if !table.SameSchema(t.Layout, Layout()) {
		return data, fmt.Errorf("%w: %s has other columns than it should", chunk.ErrCorrupt, t.Name)
	}
	editor := t.Rows.Edit()
	for _, row := range rows {
		values := row.values()
		key, err := t.AppendKey(nil, values)
		if err == nil {
			err = editor.Put(key, t.AppendCells(nil, values))
		}
		if err != nil {
			return data, err
		}
	}
	if t.Rows, err = editor.Flush(ctx); err != nil {
		return data, err
	}
	return data.With(t)
}

// Address returns what tells a member from all others: see history.AddressOf.
func Address(author string) string { return history.AddressOf(author) }

// Name returns what stands before an author's address.
func Name(author string) string {
	if at := strings.LastIndexByte(author, '<'); at >= 0 {
		author = author[:at]
	}
	return strings.TrimSpace(author)
}
