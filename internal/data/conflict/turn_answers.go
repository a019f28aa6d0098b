package conflict

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A location is a row, a whole table or another definition, named so that renames don't matter. A row's column is left out.
type location struct {
	table, column table.ID
	key           string
}

func locationOf(c *record.Conflict) location {
	switch {
	case c.Key != nil:
		return location{table: c.Table.ID, key: string(c.Key)}
	case c.Table == nil:
		return location{column: c.Object()}
	case c.Object() == c.Table.ID:
		return location{table: c.Table.ID}
	default:
		return location{table: c.Table.ID, column: c.Object()}
	}
}

// stampOf stamps a conflict of the source with this number.
func stampOf(c *record.Conflict, source int) record.Stamp {
	at := locationOf(c)
	var w wire.Writer
	for _, n := range [...]int{source, int(c.Kind), int(c.Aspects)} {
		w.Count(n)
	}
	for _, text := range [...]string{string(at.table), string(at.column), at.key, string(c.ColumnID()), c.Subject} {
		w.Text(text)
	}
	what := chunk.Sum(w)

	w = nil
	record.WriteOptional(&w, c.Sides[Ours].Data)
	if c.Kind == record.Rule || c.Kind == record.Tangle {
		w.Raw(c.Sides[Theirs].Data)
	}
	for _, own := range c.Sides[Ours:] { // which rows a merge takes for one may change too
		if c.Key != nil && own.Key != nil && !bytes.Equal(own.Key, c.Key) {
			w.Raw(own.Key)
		}
	}
	ours := chunk.Sum(w)
	return record.Stamp{Identity: record.Identity(what[:]), Ours: [16]byte(ours[:])}
}

// questions is a digest of the conflict rows that one turn has, leaving out those of kind rule.
type questions uint64

// toggle adds a conflict that has its stamp, or takes it out again.
func (q *questions) toggle(c *record.Conflict) {
	if c.Kind != record.Rule {
		sum := chunk.Sum(slices.Concat(c.Stamp.Identity[:], c.Stamp.Ours[:]))
		*q ^= questions(binary.BigEndian.Uint64(sum[:]))
	}
}

// A storedAnswer is an answer that a merge of several sources keeps, to carry it out again.
type storedAnswer struct {
	Answer
	// source is the position of the one that it is for.
	source int
	// entry is its key among the stored ones.
	entry []byte
	// round numbers the statement that gave it, and fresh says that this is the one now running.
	round int
	fresh bool
	stamp record.Stamp
	// asked are the conflict rows that its turn had then.
	asked questions
	// previewed is a digest of the three sides, if it was given while the merge was only previewed.
	previewed uint64
	// cells has a digest of each column's three sides, if it is to a delete conflict.
	cells map[table.ID]uint64
	// asLogged is the key and the entry of its resolution, in case an earlier turn takes its conflict away.
	asLogged [2][]byte
	// includes are the sources whose changes were in the count that was shown as ours, if a value was typed over that.
	includes []int
	// room has the changes of key by hand that come before it.
	room []table.KeyChange
	// The rest is from the conflict row as it was shown.
	kind          record.Kind
	aspects       record.Aspect
	table         table.ID
	key           []byte
	column        table.ID
	authors       [3]string
	followsAnswer bool
	// overDeletion says that theirs had deleted the row.
	overDeletion bool
}

// The flags of a stored answer.
const (
	sweeping = 1 << iota
	followsAnswer
	overDeletion
)

func flagIf(is bool, flag uint64) uint64 {
	if is {
		return flag
	}
	return 0
}

// location returns the cell, the row or the definition that the answer is about.
func (a storedAnswer) location() location {
	return location{table: a.table, column: a.column, key: string(a.key)}
}

func digestOfSides(c *record.Conflict) uint64 {
	var w wire.Writer
	for _, own := range c.Sides {
		record.WriteOptional(&w, own.Data)
	}
	sum := chunk.Sum(w)
	return binary.BigEndian.Uint64(sum[:])
}

// remember stores an answer to a conflict.
func (o *Open) remember(ctx context.Context, c *record.Conflict, answer Answer) error {
	var w wire.Writer
	w.Count(o.Rounds)
	c.Stamp.Write(&w)
	w.Count(int(c.Kind))
	w.Count(int(c.Aspects))
	record.WriteOptional(&w, c.Key)
	for _, text := range [...]string{answer.Take, string(locationOf(c).table), string(c.ColumnID()), c.Authors[Ours], c.Authors[Theirs]} {
		w.Text(text)
	}
	record.WriteOptional(&w, rowops.EncodeCell(answer.Value))
	isDeletion := c.Kind == record.Delete && c.Sides[Theirs].Data == nil
	w.Uint(flagIf(answer.Sweeping, sweeping) | flagIf(c.FollowsAnswer, followsAnswer) | flagIf(isDeletion, overDeletion))
	w.Uint(uint64(o.Sources[c.Source].Unanswered))
	var previewed uint64
	if o.Previewed && standsAlone(c) {
		previewed = digestOfSides(c)
	}
	w.Uint(previewed)
	if err := o.writeAsShown(ctx, &w, c, answer); err != nil {
		return err
	}
	o.Answered++
	key := binary.BigEndian.AppendUint32(nil, uint32(c.Source))
	return o.answers.Put(binary.BigEndian.AppendUint32(key, uint32(o.Answered)), w)
}

// writeAsShown ends a stored answer with its asLogged, its room and its cells.
func (o *Open) writeAsShown(ctx context.Context, w *wire.Writer, c *record.Conflict, answer Answer) error {
	var logged [2][]byte
	if c.Source > 0 && (answer.takes(Theirs) && c.Kind != record.Rule || standsAlone(c) && !answer.Adds()) {
		how := cmp.Or(table.Fold(answer.Take), record.ByValue)
		r, err := o.resolutionOf(settlement{conflict: c, how: how, result: c.Sides[Theirs]})
		if err != nil {
			return err
		}
		r.Amended = !answer.takes(Theirs)
		r.Void = true
		logged = [2][]byte{c.Place(), r.Brief().Encode()}
	}
	record.WriteOptional(w, logged[0])
	record.WriteOptional(w, logged[1])
	room, err := o.roomFor(ctx, c, answer)
	if err != nil {
		return err
	}
	writeRoom(w, room)
	includes, err := o.includedIn(ctx, c, answer)
	if err != nil {
		return err
	}
	w.Count(len(includes))
	for _, source := range includes {
		w.Count(source)
	}
	cells := digestsOfCells(c)
	for _, id := range slices.Sorted(maps.Keys(cells)) {
		w.Text(string(id))
		w.Uint(cells[id])
	}
	return nil
}

func (a *storedAnswer) readAsShown(in *wire.Reader) {
	a.asLogged = [2][]byte{record.ReadOptional(in), record.ReadOptional(in)}
	a.room = readRoom(in)
	for n := in.Uint(); n > 0 && in.More(); n-- {
		a.includes = append(a.includes, int(in.Uint()))
	}
	a.cells = map[table.ID]uint64{}
	for in.More() {
		id := table.ID(in.Text())
		a.cells[id] = in.Uint()
	}
}

// digestsOfCells returns a digest of the three sides for each column of a delete conflict, and nothing for any other.
func digestsOfCells(c *record.Conflict) map[table.ID]uint64 {
	if c.Kind != record.Delete {
		return nil
	}
	cells := make([]wire.Writer, len(c.Table.Columns))
	for _, own := range c.Sides {
		row, _ := rowops.Decode(c.Table, own.Key, own.Data) // one that can't be read is refused when it is shown
		for i := range cells {
			cells[i].Bool(row != nil)
			if row != nil {
				cells[i].Raw(rowops.EncodeCell(row[i]))
			}
		}
	}
	digests := map[table.ID]uint64{}
	for i, column := range c.Table.Columns {
		sum := chunk.Sum(cells[i])
		digests[column.ID] = binary.BigEndian.Uint64(sum[:])
	}
	return digests
}

// hasOnlyLostColumns reports whether a conflict is as the answer's was, but for columns that have been dropped since.
func (a storedAnswer) hasOnlyLostColumns(c *record.Conflict, first firstIDs) bool {
	was := map[table.ID]uint64{}
	for id, digest := range a.cells {
		was[first.of(id)] = digest
	}
	now := digestsOfCells(c)
	for id, digest := range now {
		if was[first.of(id)] != digest {
			return false
		}
	}
	return now != nil && len(now) < len(a.cells)
}

// answersOf returns the answers of one turn, oldest first.
func (o *Open) answersOf(source int) (answers []storedAnswer, err error) {
	prefix := binary.BigEndian.AppendUint32(nil, uint32(source))
	cursor := o.answers.Cursor()
	for ok := cursor.Seek(prefix); ok && bytes.HasPrefix(cursor.Key(), prefix); ok = cursor.Next() {
		in := wire.NewReader(bytes.Clone(cursor.Value()))
		a := readAnswerHeading(in, o.Rounds)
		flags := in.Uint()
		a.Sweeping = flags&sweeping != 0
		a.followsAnswer = flags&followsAnswer != 0
		a.overDeletion = flags&overDeletion != 0
		a.asked = questions(in.Uint())
		a.previewed = in.Uint()
		a.readAsShown(in)
		a.source = source
		a.entry = bytes.Clone(cursor.Key())
		a.fresh = a.round == o.Rounds
		a.Unseen = a.fresh && o.unseen
		if err := in.End("an answer to a conflict row"); err != nil {
			return nil, err
		}
		answers = append(answers, a)
	}
	return answers, cursor.Err()
}

// readAnswerHeading reads the start of a stored answer, which is alike in all formats.
func readAnswerHeading(in *wire.Reader, rounds int) storedAnswer {
	a := storedAnswer{round: in.Below(rounds + 1), stamp: record.ReadStamp(in), kind: record.Kind(in.Below(int(record.KindCount)))}
	a.aspects = record.Aspect(in.Uint())
	a.key = record.ReadOptional(in)
	a.Take = in.Text()
	a.table = table.ID(in.Text())
	a.column = table.ID(in.Text())
	a.authors = [3]string{Ours: in.Text(), Theirs: in.Text()}
	a.Value = rowops.DecodeCell(record.ReadOptional(in))
	return a
}

// splitReplaced parts the last answer about each cell or row from the earlier ones. Such a conflict arises once in a turn,
// so it was asked about again because the earlier answer didn't fit, though that may have been so only in a preview.
func splitReplaced(answers []storedAnswer) (kept, replaced []storedAnswer) {
	last := map[record.Identity]int{}
	for _, a := range answers {
		last[a.stamp.Identity] = a.round
	}
	for _, a := range answers {
		if (a.kind == record.Cell || a.kind == record.Delete) && a.round < last[a.stamp.Identity] {
			replaced = append(replaced, a)
		} else {
			kept = append(kept, a)
		}
	}
	return kept, replaced
}

// turnsDown reports whether an answer is against a change that its source's merge could let in. A conflict that followed
// from another answer was about none.
func (a storedAnswer) turnsDown() bool {
	return !a.followsAnswer && !a.takes(Theirs) && !a.Adds() && a.kind != record.Rule && !a.kind.IsConstraint()
}

// turnsDownIn returns the place in which an answer turned its source's change down, in the terms of a catalog.
// base is that of its turn.
func (a storedAnswer) turnsDownIn(catalog *table.Catalog, base *rowops.Converters, first firstIDs) (d bases.Doubt, ok bool) {
	at := slices.IndexFunc(catalog.Tables, func(l *table.Layout) bool { return first.of(l.ID) == first.of(a.table) })
	if at < 0 || !a.turnsDown() {
		return d, false
	}
	d.Table = catalog.Tables[at]
	d.Name = d.Table.Name
	d.Column = slices.IndexFunc(d.Table.Columns, func(column table.Column) bool { return first.of(column.ID) == first.of(a.column) })
	if a.key == nil && (a.aspects != record.OfExistence || a.column != "" && d.Column < 0) {
		return d, false
	}
	toBase := base.From(d.Table)
	if d.Column >= 0 && (a.key == nil || toBase != nil && !slices.Contains(toBase.Sources, d.Column)) {
		d.Parts = []bases.Part{{Column: &d.Table.Columns[d.Column], Aspects: record.OfWhole}} // a base has no one cell to doubt
	} else if a.key != nil {
		d.Keys = [][]byte{a.key}
	}
	return d, true
}

// cause returns where an earlier turn's answer may have taken away the conflict that this one was to.
func (a storedAnswer) cause() location {
	switch {
	case a.kind == record.Cell || a.kind == record.Delete:
		return anywhere
	case a.key != nil:
		return location{table: a.table, key: string(a.key)}
	default:
		return location{table: a.table, column: a.column}
	}
}
