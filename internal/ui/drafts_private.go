package ui

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"tabletrail"
)

// A draftSealer keeps private values out of the drafts of somebody who may not read them. One that must still be
// corrected stays as it was typed, or it would be lost. A draft is an Edit of calls.d.ts.
type draftSealer struct {
	db    *tabletrail.DB
	state *tabletrail.State
}

// A draftOutline is as much of a draft as says where its private values are.
type draftOutline struct {
	Table   string
	Columns seenColumns
	Cells   []struct{ Position int }
	Block   []draftOutline
	// Problem says why it was refused, and Wrong names the columns that are to blame.
	Problem string
	Wrong   []string
}

type jsonObject = map[string]any

// sealDraft returns a draft as it may be kept on disk.
func sealDraft(ctx context.Context, db *tabletrail.DB, content json.RawMessage) (json.RawMessage, error) {
	state, err := db.State()
	if err != nil || !state.HasReaders() {
		return content, err
	}
	var outline draftOutline
	var edit jsonObject
	if json.Unmarshal(content, &outline) != nil || json.Unmarshal(content, &edit) != nil || edit == nil {
		return content, nil // it is no edit
	}
	draftSealer{db, state}.edit(ctx, outline, edit)
	return json.Marshal(edit)
}

func (s draftSealer) edit(ctx context.Context, outline draftOutline, edit jsonObject) {
	for n, inner := range outline.Block {
		s.edit(ctx, inner, objectAt(edit["block"], n))
	}
	for at, c := range s.privateColumns(outline) {
		for n, typed := range outline.Cells {
			if typed.Position != at || slices.Contains(outline.Wrong, c.Name) {
				continue
			}
			edited := objectAt(edit["cells"], n)
			text, _ := edited["value"].(string)
			if s.typed(ctx, c, edited) && strings.Contains(outline.Problem, quoted(text)) {
				edit["problem"] = "This was not saved. Try again to see why."
			}
		}
		row, _ := edit["row"].(jsonObject)
		if cells, _ := row["cells"].([]any); at < len(cells) {
			cells[at], _ = s.seal(ctx, c, cells[at])
		}
	}
}

// privateColumns returns those among a draft's, by their positions in it.
func (s draftSealer) privateColumns(outline draftOutline) map[int]tabletrail.Column {
	private := map[int]tabletrail.Column{}
	t, err := s.state.Working().Table(outline.Table)
	for at, seen := range outline.Columns {
		c, _ := tabletrail.ColumnOfType(seen.Type) // the table or the column may have gone
		if err == nil && seen.positionIn(t) >= 0 && t.Columns[seen.positionIn(t)].Group() != "" {
			c = t.Columns[seen.positionIn(t)]
		}
		if c.Group() != "" {
			private[at] = c
		}
	}
	return private
}

// typed seals what an EditedCell holds, and reports whether that has changed its value.
func (s draftSealer) typed(ctx context.Context, c tabletrail.Column, edited jsonObject) (changed bool) {
	for _, field := range []string{"was", "correction", "value"} {
		if text, isThere := edited[field]; isThere {
			edited[field], changed = s.seal(ctx, c, text)
		}
	}
	return changed
}

func (s draftSealer) seal(ctx context.Context, c tabletrail.Column, typed any) (kept any, changed bool) {
	text, isText := typed.(string)
	if !isText {
		return typed, false
	}
	v, err := parseCell(c, &text)
	if err != nil || v.IsSealed() {
		return text, false
	}
	cell, isReadable, err := s.db.Seal(ctx, c, v)
	if err != nil || isReadable {
		return text, false
	}
	return cell.Text(), true
}

// objectAt returns an item of a JSON array, or an empty object.
func objectAt(list any, n int) jsonObject {
	if items, _ := list.([]any); n < len(items) {
		if item, isObject := items[n].(jsonObject); isObject {
			return item
		}
	}
	return jsonObject{}
}
