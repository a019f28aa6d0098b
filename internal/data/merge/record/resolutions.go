package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// Columns names the Values of a Row.
func Columns() []string {
	return []string{"source", "table_name", "row_key", "column_name", "kind", "base", "ours", "theirs", "our_author", "their_author"}
}

// ResolutionColumns names the Values of a Resolution.
func ResolutionColumns() []string { return append(Columns(), "take", "result") }

// Positions among a Resolution's Values.
const (
	SourceColumn      = 0
	TableColumn       = 1
	KindColumn        = 4
	TheirsColumn      = 7
	OurAuthorColumn   = 8
	TheirAuthorColumn = 9
	TakeColumn        = 10
	ResultColumn      = 11
)

// How a conflict was settled, besides by taking a side.
const (
	ByValue  = "value"
	ByBoth   = "both"
	ByAdding = "add"
	ByEdit   = "edit" // the tables were changed so that the conflict went
)

// AuthorSeparator stands between their authors in a conflict of kind Rule, which may have several.
const AuthorSeparator = "; "

// A Resolution is a settled conflict row, which the commit that ended the merge keeps. Its author decided.
type Resolution struct {
	// Values has an entry for each of ResolutionColumns.
	Values []value.Value

	// Place is that of the conflict.
	Place []byte
	// TheirCommit is the commit that was being merged in, if it was one.
	TheirCommit chunk.Hash
	// Absent says, for each Side, that it had no such row or definition. Format 1 doesn't tell.
	Absent [3]bool
	// Amended says that the cell was changed again between the decision and the commit.
	Amended bool
	// Void says that an answer for an earlier branch took the conflict away, so that this one decided nothing.
	Void bool
	// Assumed says that nobody has answered yet. A merge of several branches goes on as if ours were taken.
	Assumed bool
	// Keys are those that the conflict's row had on any side. Before format 3, only the one in Place is known.
	Keys [][]byte
	// Object and Aspects are those of a conflict over a definition. Before format 3 they are not known.
	Object  table.ID
	Aspects Aspect
}

// IsOverRule reports whether the resolution accepts or turns down work that waited, and settles no clash.
func (r Resolution) IsOverRule() bool { return rowops.TextOf(r.Values[KindColumn]) == Rule.String() }

// IsOverTangle reports whether the resolution settles a tangle, or is a knot.
func (r Resolution) IsOverTangle() bool {
	return rowops.TextOf(r.Values[KindColumn]) == Tangle.String()
}

// flags returns the facts that are stored as bits, lowest first. hasObject says that Object and Aspects follow.
func (r *Resolution) flags(hasObject *bool) [6]*bool {
	return [...]*bool{&r.Absent[Base], &r.Absent[Ours], &r.Absent[Theirs], &r.Amended, hasObject, &r.Void}
}

// Get returns the value in the named one of ResolutionColumns.
func (r Resolution) Get(column string) value.Value {
	return r.Values[slices.Index(resolutionColumns, column)]
}

var resolutionColumns = ResolutionColumns()

// SerialSize is the length of the count that ends a resolution's key.
const SerialSize = 4

// AssumedSerial is where the counts of assumed resolutions start, so that they follow all real ones.
const AssumedSerial = 1 << 30

// Encode returns a resolution as it is stored. If its values are too long for that, they are cut short.
func (r Resolution) Encode() []byte {
	entry := append(make([]byte, 0, 128), r.TheirCommit[:]...)
	for _, v := range r.Values {
		entry = value.AppendCell(entry, v)
	}
	var bits byte
	hasObject := r.Object != ""
	for i, flag := range r.flags(&hasObject) {
		if *flag {
			bits |= 1 << i
		}
	}
	entry = append(entry, bits)
	if hasObject {
		(*wire.Writer)(&entry).Text(string(r.Object))
		(*wire.Writer)(&entry).Count(int(r.Aspects))
	}
	for _, key := range r.Keys {
		(*wire.Writer)(&entry).Text(string(key))
	}
	if len(entry) > tree.MaxValueSize {
		return r.Brief().Encode()
	}
	return entry
}

// RowPlace returns the place of the resolution's row or, for a definition, what stands for that.
func (r Resolution) RowPlace() []byte {
	suffix := DeleteSuffix
	if !slices.Contains([]string{Cell.String(), Delete.String(), Size.String(), Schema.String(), Tangle.String()}, rowops.TextOf(r.Values[KindColumn])) {
		suffix += subjectSize
	}
	return r.Place[:max(0, len(r.Place)-suffix)]
}

// Resolutions yields the clashes that a commit settled, in order of table and key. Where several were about one
// place, each has the result that stood in the end.
func Resolutions(g *history.Graph, c *history.Commit) iter.Seq2[Resolution, error] {
	return func(yield func(Resolution, error) bool) {
		for r, err := range Answers(g, c) {
			if (err != nil || !r.Void) && !yield(r, err) {
				return
			}
		}
	}
}

// Answers is Resolutions with the void ones too. People are told of those, but no merge may go by them.
func Answers(g *history.Graph, c *history.Commit) iter.Seq2[Resolution, error] {
	if rejected := c.RejectedInFormat2(); rejected != nil {
		return rejectionsOfFormat2(g, c, rejected)
	}
	return func(yield func(Resolution, error) bool) {
		var group []Resolution
		flush := func() bool {
			shareLastResult(group)
			for _, r := range group {
				if !yield(r, nil) {
					return false
				}
			}
			group = group[:0]
			return true
		}
		for r, err := range ReadNotes(g, c, []byte{ConsequenceMark + 1}, nil) {
			if err != nil {
				yield(r, err)
				return
			}
			if len(group) > 0 && !bytes.Equal(group[0].Place, r.Place) && !flush() {
				return
			}
			group = append(group, r)
		}
		flush()
	}
}

// shareLastResult gives the resolutions about one place the result of the last, unless that is void.
func shareLastResult(group []Resolution) {
	for len(group) > 0 && group[len(group)-1].Void {
		group = group[:len(group)-1]
	}
	for _, r := range group {
		r.Values[ResultColumn] = group[len(group)-1].Values[ResultColumn]
	}
}

// rejectionsOfFormat2 yields a resolution for each branch that a commit of format 2 rejected, which stored none.
func rejectionsOfFormat2(g *history.Graph, c *history.Commit, names map[chunk.Hash]string) iter.Seq2[Resolution, error] {
	return func(yield func(Resolution, error) bool) {
		for _, h := range c.RejectedHeads() {
			authors, err := authorsBehind(g, c, h)
			r := Resolution{Values: make([]value.Value, ResultColumn+1), TheirCommit: h}
			r.Values[SourceColumn] = value.Text(names[h])
			r.Values[KindColumn] = value.Text(Rule.String())
			r.Values[TheirAuthorColumn] = value.Text(strings.Join(authors, AuthorSeparator))
			r.Values[TakeColumn] = value.Text(Ours.String())
			if !yield(r, err) || err != nil {
				return
			}
		}
	}
}

// authorsBehind returns who made the work that one parent of a merge has, and the first lacks.
func authorsBehind(g *history.Graph, merge *history.Commit, parent chunk.Hash) ([]string, error) {
	brought, err := g.BroughtBy(&history.Commit{Parents: []chunk.Hash{merge.Parents[0], parent}})
	if err != nil {
		return nil, err
	}
	return g.AuthorsIn(brought)
}

// Consequences yields what a commit noted about rows that people had written.
func Consequences(g *history.Graph, c *history.Commit) iter.Seq2[Resolution, error] {
	return ReadNotes(g, c, []byte{ConsequenceMark, 1}, []byte{ConsequenceMark})
}

// ReadNotes yields a commit's notes from one key on, for as long as they have a prefix, which is no part of their places.
func ReadNotes(g *history.Graph, c *history.Commit, from, prefix []byte) iter.Seq2[Resolution, error] {
	return readNotes(g.Env.Trees.Open(c.Resolutions).Cursor(), from, prefix)
}

// NotesAt yields those from a place on.
func NotesAt(notes *tree.Cursor, place []byte) iter.Seq2[Resolution, error] {
	return readNotes(notes, place, nil)
}

func readNotes(notes *tree.Cursor, from, prefix []byte) iter.Seq2[Resolution, error] {
	return func(yield func(Resolution, error) bool) {
		for ok := notes.Seek(from); ok && bytes.HasPrefix(notes.Key(), prefix); ok = notes.Next() {
			r, ok := DecodeResolution(bytes.Clone(notes.Key()[len(prefix):]), bytes.Clone(notes.Value()))
			if !ok {
				yield(r, fmt.Errorf("%w: the resolution at %.40x", chunk.ErrCorrupt, notes.Key()))
			}
			if !ok || !yield(r, nil) {
				return
			}
		}
		if notes.Err() != nil {
			yield(Resolution{}, notes.Err())
		}
	}
}

// DecodeResolution reads an entry of a commit's notes, and reports whether it is well formed.
func DecodeResolution(key, entry []byte) (r Resolution, ok bool) {
	if len(key) <= SerialSize || len(entry) < chunk.HashSize {
		return r, false
	}
	r.Place = key[:len(key)-SerialSize]
	r.Assumed = binary.BigEndian.Uint32(key[len(r.Place):]) >= AssumedSerial
	r.TheirCommit = chunk.Hash(entry)
	entry = entry[chunk.HashSize:]
	r.Values = make([]value.Value, 0, ResultColumn+1)
	for range ResultColumn + 1 {
		size := value.CellSize(entry)
		if size == 0 {
			return r, false
		}
		r.Values = append(r.Values, rowops.DecodeCell(entry[:size]))
		entry = entry[size:]
	}
	var hasObject bool
	for i, flag := range r.flags(&hasObject) {
		*flag = len(entry) > 0 && entry[0]&(1<<i) != 0
	}
	keys := wire.NewReader(entry[min(1, len(entry)):])
	if hasObject {
		r.Object = table.ID(keys.Text())
		r.Aspects = Aspect(keys.Uint())
	}
	for keys.More() {
		r.Keys = append(r.Keys, []byte(keys.Text()))
	}
	if r.Keys == nil && !r.Get("row_key").IsNull() {
		key, _ := KeyIn(r.RowPlace())
		r.Keys = [][]byte{key}
	}
	return r, keys.End("a resolution") == nil
}

// ConsequenceMark starts the key of a consequence among a commit's notes. No table's name does. A consequence has the
// shape of a Resolution, and says what became of a row that someone wrote, whether or not a conflict named that row.
const ConsequenceMark = 0

// IsConsequence reports whether a note is one.
func (r Resolution) IsConsequence() bool { return r.Values[SourceColumn].IsNull() }

// A Fate says that a whole row went from its table, or came back.
type Fate string

// The fates of a row.
const (
	Deleted Fate = "deleted"
	Revived Fate = "revived"
)

// Fate returns what a consequence says of its whole row, if anything.
func (r Resolution) Fate() Fate {
	if fate := Fate(rowops.TextOf(r.Values[TakeColumn])); fate == Deleted || fate == Revived {
		return fate
	}
	return ""
}

// Brief returns a copy with its long values cut short.
func (r Resolution) Brief() Resolution {
	r.Values = slices.Clone(r.Values)
	for i, v := range r.Values {
		r.Values[i] = Brief(v)
	}
	return r
}

// Brief returns a value in memory of its own or, if it is long, a text that describes it.
func Brief(v value.Value) value.Value {
	const most, shown = 200, 80
	switch {
	case v.Class() == value.ClassBlob && len(v.Bytes()) > shown:
		return value.Text(fmt.Sprintf("(a blob of %d bytes)", len(v.Bytes())))
	case v.Class() == value.ClassText && len(v.Bytes()) > most:
		return value.Text(fmt.Sprintf("%.*s... (%d bytes)", shown, v.Bytes(), len(v.Bytes())))
	default:
		return v.Clone()
	}
}

// ReviewBranchIn returns the review branch that a source's name stands for, without its remote. For any other it returns nothing.
func ReviewBranchIn(source string) string {
	if at := strings.Index("/"+source, "/review/"); at >= 0 {
		return source[at:]
	}
	return ""
}
