// Package corrections names the places of a table that were corrected between an import and its commit.
//
// A commit's diff can't show them: a slip that was put back is no change, and a row that was dropped was never there. The
// names have none of the values, since any correction may have removed a secret. A row that the history has is named by its
// first key. One that it lacks is named by a digest, which only the laptop with the Salt can make again.
package corrections

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The first byte of a place's name says what follows.
const (
	byFirstKey = "r"
	byDigest   = "h"
)

// wholeRow stands in place of the IDs of columns, for a row that was dropped or put back.
const wholeRow = "*"

// A Record is what a field with history.TagCorrected says of one table.
type Record struct {
	// Maker tells which laptop can make the digests again. It is nil if no new row was dropped.
	Maker []byte `json:"maker,omitempty"`
	// Anywhere says that some places could not be named.
	Anywhere bool `json:"anywhere,omitempty"`
	// places has the names, each with the IDs of its columns.
	places tree.Tree
}

// Read decodes a field.
func Read(env *table.Env, f history.Field) (r Record, _ error) {
	if err := json.Unmarshal(f.Bytes, &r); err != nil || len(f.Trees) > 1 {
		return r, fmt.Errorf("%w: the record of an import's corrections", chunk.ErrCorrupt)
	}
	r.places = env.Trees.Open(append(slices.Clone(f.Trees), chunk.Hash{})[0])
	return r, nil
}

// Field encodes the record.
func (r Record) Field(id table.ID) history.Field {
	text, _ := json.Marshal(r) // it has only bytes and a flag
	return history.Field{Tag: history.TagCorrected, Table: id, Bytes: text, Trees: slices.DeleteFunc([]chunk.Hash{r.places.Root()}, chunk.Hash.IsZero)}
}

// IsEmpty reports whether nothing was corrected.
func (r Record) IsEmpty() bool { return !r.Anywhere && r.places.Root().IsZero() }

// Columns reports whether a row that the table has was corrected, and in which columns. It has none if it was put back.
func (r Record) Columns(key, cells []byte) (columns []table.ID, isCorrected bool, _ error) {
	for _, name := range []string{table.IDOf(key, cells).First, string(key)} { // a copy of the table gives its rows new IDs
		listed, isListed, err := r.places.Get([]byte(byFirstKey + name))
		if err != nil {
			return nil, false, err
		}
		isCorrected = isCorrected || isListed
		for id := range strings.FieldsSeq(string(listed)) {
			columns = append(columns, table.ID(id))
		}
	}
	return columns, isCorrected, nil
}

// HasDropped reports whether a row that the table lacks is known to have been dropped. Unless HidesRows, no other was.
func (r Record) HasDropped(salt Salt, l *table.Layout, key []byte, row []value.Value) (bool, error) {
	for _, name := range append(salt.names(l, key, row), []byte(byFirstKey+string(key))) {
		if _, isListed, err := r.places.Get(name); isListed || err != nil {
			return isListed, err
		}
	}
	return false, nil
}

// HidesRows reports whether new rows were dropped whose digests can't be made with this salt and layout.
func (r Record) HidesRows(salt Salt, l *table.Layout) bool {
	return r.Maker != nil && !bytes.Equal(r.Maker, salt.maker(l))
}

// Within returns the record without the keys that none of some versions of the table has. It is for one of an undone
// commit, since such a key may have been replaced as a secret.
func (r Record) Within(ctx context.Context, versions ...tree.Tree) (_ Record, err error) {
	kept := r.places.Edit()
	cursor := r.places.Cursor()
	for ok := cursor.Seek([]byte(byFirstKey)); ok && err == nil; ok = cursor.Next() {
		isShown := slices.ContainsFunc(versions, func(rows tree.Tree) bool {
			_, has, getErr := rows.Get(cursor.Key()[len(byFirstKey):])
			err = errors.Join(err, getErr)
			return has
		})
		if !isShown {
			r.Anywhere = true
			err = errors.Join(err, kept.Delete(slices.Clone(cursor.Key())))
		}
	}
	if err = errors.Join(err, cursor.Err()); err == nil {
		r.places, err = kept.Flush(ctx)
	}
	return r, err
}
