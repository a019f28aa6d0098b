package conflict

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// An earlier release merged by other rules, so a merge that it left open is not continued. Its sources are merged again,
// and each conflict row that is as it was gets the answer that it had.

// ErrOlderFormat is for an open merge that must be reopened before it can be used.
var ErrOlderFormat = errors.New("the open merge is an earlier release's, and is reopened once the database can be written to")

// A ModeChooser returns the mode that a merge of some sources has today, given the one that it had.
type ModeChooser func(sources []Source, old Mode) (Mode, error)

// Reopen merges again what an open merge of an older format had merged. It returns nothing for one of this format.
// facts are those of the working set before that merge, and author is who began it.
func Reopen(ctx context.Context, g *history.Graph, h chunk.Hash, facts history.Fields, author string, modeFor ModeChooser) (*Open, error) {
	old, err := loadHeader(g, h)
	if err != nil || old.Format == format {
		return nil, err
	}
	answers, err := old.oldAnswers(g.Env)
	if err != nil {
		return nil, err
	}
	var o *Open
	if len(old.Parents) > 0 {
		o, err = old.mergeAgain(ctx, g, modeFor)
	} else {
		o, err = old.applyAgain(ctx, g, facts, author)
	}
	if err != nil {
		return nil, err
	}
	return o.afterAllThatFit(ctx, answers)
}

// ComesOutOtherwise reports whether a merge that somebody made would have other tables today, or would ask what it has no answer to.
func ComesOutOtherwise(ctx context.Context, g *history.Graph, c *history.Commit) (bool, error) {
	old := header{Parents: c.Parents}
	for _, parent := range c.Parents[1:] {
		old.Sources = append(old.Sources, storedSource{Head: parent})
	}
	answers := oldAnswers{}
	for r, err := range record.Resolutions(g, c) {
		if err != nil {
			return false, err
		}
		r.Values[record.SourceColumn] = value.Text("") // the commit doesn't keep its parents' names
		answers.add(r)
	}
	o, err := old.mergeAgain(ctx, g, func([]Source, Mode) (Mode, error) { return modeOf(c), nil })
	if err == nil {
		o, err = o.afterAllThatFit(ctx, answers)
	}
	if err != nil || o.Count() > 0 {
		return err == nil, err
	}
	made, err := g.Snapshot(ctx, c)
	if err != nil {
		return false, err
	}
	return DifferVisibly(ctx, o.checked, made)
}

func modeOf(c *history.Commit) Mode {
	if c.IsReview() {
		return Review
	}
	return Plain
}

func (o *Open) afterAllThatFit(ctx context.Context, answers oldAnswers) (_ *Open, err error) {
	for gave := true; gave && err == nil; {
		o, gave, err = o.afterOldAnswers(ctx, answers)
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

// Tables returns the working set as of the last Refresh.
func (o *Open) Tables() table.Snapshot { return o.checked }

func (h header) mergeAgain(ctx context.Context, g *history.Graph, modeFor ModeChooser) (*Open, error) {
	var main *history.Commit
	ours, err := g.Load(h.Parents[0])
	if !h.Main.IsZero() && err == nil {
		main, err = g.Load(h.Main)
	}
	sources := make([]Source, len(h.Sources))
	for i := 0; i < len(sources) && err == nil; i++ {
		sources[i].Name = h.Sources[i].Name
		sources[i].Commit, err = g.Load(cmp.Or(h.Sources[i].Head, h.Sources[i].Theirs.Commit))
	}
	if err == nil {
		h.Mode, err = modeFor(sources, h.Mode)
	}
	if err != nil {
		return nil, err
	}
	s, err := startSeries(ctx, g, main, ours, h.Mode)
	if err != nil {
		return nil, err
	}
	s.makeAgain()
	merged, err := s.playAll(ctx, sources)
	switch {
	case err != nil:
		return nil, err
	case s.inTurn:
		return s.open(ctx, merged)
	}
	return openOf(ctx, g, merged)
}

// makeAgain tells a series without turns that an earlier release has made its merge before.
func (s *series) makeAgain() {
	s.madeBefore = true
	s.batch.merger.TrustEdits()
}

// applyAgain is for the merge of a revert or an import.
func (h header) applyAgain(ctx context.Context, g *history.Graph, facts history.Fields, author string) (*Open, error) {
	src := h.Sources[0]
	base, errBase := src.Base.load(g)
	ours, errOurs := h.Ours.load(g)
	theirs, err := src.Theirs.load(g)
	if err := errors.Join(errBase, errOurs, err); err != nil {
		return nil, err
	}
	if ours.Data != nil {
		ours.Facts = facts
	}
	theirs.Author = author
	merged, err := merge.ApplyAgain(ctx, g, base, ours, theirs, src.Name)
	if err != nil {
		return nil, err
	}
	return openOf(ctx, g, merged)
}

func (v storedVersion) load(g *history.Graph) (version merge.Version, err error) {
	if !v.Data.IsZero() {
		var data table.Snapshot
		data, err = g.Env.Load(v.Data)
		version.Data = &data
	}
	if !v.Commit.IsZero() && err == nil {
		version.Commit, err = g.Load(v.Commit)
	}
	return version, err
}

// oldAnswers are those of an older open merge, oldest first, by what they were to.
type oldAnswers map[string][]Answer

// oldAnswers reads them from the resolutions, and adds those that were only previewed, and so have none yet.
func (h header) oldAnswers(env *table.Env) (oldAnswers, error) {
	answers := oldAnswers{}
	for r, err := range record.NotesAt(env.Trees.Open(h.Log).Cursor(), []byte{record.ConsequenceMark + 1}) {
		if err != nil {
			return nil, err
		}
		answers.add(r)
	}
	if !h.Previewed {
		return answers, nil
	}
	stored := env.Trees.Open(h.Answers).Cursor()
	for stored.Next() {
		in := wire.NewReader(bytes.Clone(stored.Value()))
		if a := readAnswerHeading(in, h.Rounds); len(stored.Key()) >= 4 && (a.kind == record.Cell || a.kind == record.Delete) {
			answers[questionStored(int(binary.BigEndian.Uint32(stored.Key())), a.location(), a.stamp)] = []Answer{a.Answer}
		}
	}
	return answers, stored.Err()
}

func (all oldAnswers) add(r record.Resolution) {
	question := questionShown(r.Values)
	a := Answer{Take: rowops.TextOf(r.Get("take"))}
	switch {
	case a.Take == record.ByEdit || r.Void:
		return
	case a.Take == record.ByValue:
		a = Answer{Value: r.Get("result")}
	case a.Take == TakeBoth && r.Absent[Base]: // it may have been to cells, and then has their row under its new key
		row := questionOfRow(r.Values)
		all[row] = append(all[row], Answer{Take: TakeBoth, Value: r.Get("theirs")})
	}
	all[question] = append(all[question], a)
}

// questionOfRow names all conflicts over the cells of a row by its source, table and key, given the values of one.
func questionOfRow(values []value.Value) string {
	return fmt.Sprintf("row %q", values[:record.TableColumn+2])
}

// keyAmong returns the key of a row that is given as JSON, as an answer gives one.
func keyAmong(l *table.Layout, row value.Value) value.Value {
	var cells map[string]json.RawMessage
	_ = json.Unmarshal(row.Bytes(), &cells) // the key of a row that can't be read is refused
	var key [][]byte
	for _, i := range l.KeyColumns {
		key = append(key, cells[l.Columns[i].Name])
	}
	return value.Text("[" + string(bytes.Join(key, []byte(","))) + "]")
}

// questionShown names a conflict row by its source, place, kind and sides, given its values.
func questionShown(values []value.Value) string {
	var question []byte
	for i, v := range values[:record.TheirsColumn+1] {
		switch kind := rowops.TextOf(values[record.KindColumn]); {
		case i <= record.KindColumn || v.IsNull():
		case kind == record.Tangle.String():
			v = inAnyOrder(v)
		case kind == record.Delete.String():
			v = value.TextBytes(withoutNulls(v.Bytes()))
		}
		question = value.AppendCell(question, v)
	}
	return string(question)
}

// inAnyOrder returns a side of a tangle so that the order of its rows doesn't count.
func inAnyOrder(side value.Value) value.Value {
	var tables map[string][]json.RawMessage
	if json.Unmarshal(side.Bytes(), &tables) != nil { // it shows only some of them
		return side
	}
	for _, rows := range tables {
		for i, row := range rows {
			rows[i] = withoutNulls(row)
		}
		slices.SortFunc(rows, func(a, b json.RawMessage) int { return bytes.Compare(a, b) })
	}
	return value.Text(fmt.Sprintf("%s", tables))
}

// withoutNulls returns a row's JSON without its empty cells. An answer is logged without the columns that later sources add.
func withoutNulls(row []byte) []byte {
	var cells map[string]json.RawMessage
	if json.Unmarshal(row, &cells) != nil {
		return row
	}
	maps.DeleteFunc(cells, func(_ string, cell json.RawMessage) bool { return string(cell) == "null" })
	return fmt.Appendf(nil, "%q", cells)
}

// questionStored names a conflict over a cell or a row by its source, its place and our side.
func questionStored(source int, at location, stamp record.Stamp) string {
	return fmt.Sprintf("%d %q %x", source, at, stamp.Ours)
}

// take returns the next answer to a conflict, and takes it off the list.
func (all oldAnswers) take(c *record.Conflict, row Row) (_ Answer, ok bool) {
	at := location{table: locationOf(c).table, column: c.ColumnID(), key: string(c.Key)}
	for _, question := range [...]string{questionStored(c.Source, at, c.Stamp), questionShown(row.Values)} {
		if answers := all[question]; len(answers) > 0 {
			all[question] = answers[1:]
			return answers[0], true
		}
	}
	if parting := all[questionOfRow(row.Values)]; len(parting) > 0 && parting[0].parts(c) {
		all[questionOfRow(row.Values)] = parting[1:]
		return Answer{Take: TakeBoth, Value: keyAmong(c.Table, parting[0].Value)}, true
	}
	return Answer{}, false
}

// afterOldAnswers returns the merge after those of some answers that fit its conflict rows, and reports whether any did.
// Of several about one place only the first is given, since the next is to what that leaves. One that is refused is left
// out, so that its row asks again.
func (o *Open) afterOldAnswers(ctx context.Context, answers oldAnswers) (_ *Open, gave bool, err error) {
	var fits []fit
	places := map[string]bool{}
	for c, err := range o.conflicts.All(nil) {
		var row Row
		if err == nil {
			row, err = o.show(c)
		}
		if err != nil {
			return nil, false, err
		}
		if places[string(c.Place())] {
			continue
		}
		if a, ok := answers.take(c, row); ok {
			places[string(c.Place())] = true
			fits = append(fits, fit{storedAnswer{Answer: a}, c})
		}
	}
	return o.afterAsManyAs(ctx, fits), len(fits) > 0, ctx.Err()
}

// afterAsManyAs returns the merge after one statement with some answers or, if that is refused, after each half of them.
func (o *Open) afterAsManyAs(ctx context.Context, fits []fit) *Open {
	if len(fits) == 0 || ctx.Err() != nil {
		return o
	}
	next := o.Clone()
	if next.answerAll(ctx, fits) == nil {
		return next
	}
	if len(fits) == 1 {
		return o
	}
	half := len(fits) / 2
	return o.afterAsManyAs(ctx, fits[:half]).afterAsManyAs(ctx, fits[half:])
}

// answerAll gives those of some answers whose conflicts still have the same sides, as one statement.
func (o *Open) answerAll(ctx context.Context, fits []fit) error {
	editor := o.checked.Edit()
	for _, f := range fits {
		c, err := o.conflicts.Heading(f.conflict.ID)
		if c != nil && bytes.Equal(publicID(c), publicID(f.conflict)) {
			editor, err = o.Settle(ctx, editor, publicID(c), f.Answer)
		}
		if err != nil {
			return err
		}
	}
	editor, err := o.Finish(ctx, editor)
	if err != nil {
		return err
	}
	data, err := editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	return o.Refresh(ctx, data)
}
