package linked

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// readRecords returns, by table and oldest first, the records of a generation in the head's history and in some facts.
func readRecords(w *repo.Work, base *history.Commit, generation string, facts history.Fields) (map[table.ID][]history.Intake, error) {
	commits, err := w.Repo.Graph.Ancestry(base).MissingOf(history.Tagged(history.TagLinked), w.Head)
	if err != nil {
		return nil, err
	}
	var fields history.Fields
	for _, c := range commits {
		fields = append(fields, c.Fields...)
	}
	intakes, err := fields.With(facts...).Intakes()
	records := map[table.ID][]history.Intake{}
	for _, i := range intakes {
		if i.Log.Generation == generation {
			records[i.Log.Table] = append(records[i.Log.Table], i)
		}
	}
	return records, err
}

// field returns the record of all that is new in a sheet. now is the table's present ID.
func (s *sheet) field(ctx context.Context, now table.ID) (history.Field, error) {
	digests, err := s.unlogged.Flush(ctx)
	receipts, receiptsErr := s.newReceipts()
	intake := history.Intake{
		Log:         history.FileLog{Generation: s.file.Generation, Table: s.ID},
		Into:        now,
		IsRewritten: s.watcher == nil,
		Entries:     append(lastIDs(s.entries[s.takenEntries:]), receipts...),
		Unlogged:    digests.Root(),
	}
	return intake.Field(), cmp.Or(err, receiptsErr)
}

// withBirths returns some facts with those of a sheet's new rows. now is the table's present ID.
//
// Every laptop gives these rows the same IDs, but one that gets another key before its first commit loses its ID.
// The record of an import then lets a merge find its twin.
func (s *sheet) withBirths(facts history.Fields, now table.ID) history.Fields {
	if len(s.births) == 0 {
		return facts
	}
	for _, birth := range s.births {
		facts = facts.WithStem(birth.Stem())
	}
	return facts.With(history.Import{Table: now, ID: origin.NewID(), Export: s.file.Generation, IsCopy: true}.Field())
}

// stages cuts a log where one intake ended and another began. The last stage is what none has taken, and may be empty.
func stages(entries []entry, records []history.Intake) (all [][]entry) {
	takers := map[int64]int{}
	for i, r := range slices.Backward(records) {
		for _, id := range r.Entries {
			takers[id] = i
		}
	}
	start, end := 0, 0
	for i, e := range entries {
		taker, isTaken := takers[e.id]
		if !isTaken {
			continue
		}
		if end > start && taker != takers[entries[end-1].id] {
			all = append(all, entries[start:end])
			start = end
		}
		end = i + 1
	}
	return append(all, entries[start:end], entries[end:])
}

// lastIDs returns the IDs by which a record names some entries.
func lastIDs(entries []entry) (ids []int64) {
	for i, e := range entries {
		if i+1 == len(entries) || entries[i+1].at != e.at {
			ids = append(ids, e.id)
		}
	}
	return ids
}

// digest stands for a row, or for its absence. Link is nowhere but in the file, so the history gives no value away.
func (s *sheet) digest(key, cells []byte) []byte {
	if cells == nil {
		return []byte{0}
	}
	values, _ := rowops.Decode(s.Layout, key, cells) // which this program has just encoded
	for i, t := range s.types {
		if t.Kind == value.KindPrivate {
			values[i] = s.seals.typed(values[i])
		}
	}
	sum := chunk.Sum(value.AppendCells(append([]byte(s.file.Link), key...), values))
	return sum[:8]
}

// lastDigests returns, by key, the digest that the latest of some records has. It leaves out those that must have come from
// another copy of the file.
func (s *sheet) lastDigests(records []history.Intake) (map[string][]byte, error) {
	digests := map[string][]byte{}
	for _, r := range records {
		if r.IsRewritten && s.watcher != nil {
			continue
		}
		cursor := s.env.Trees.Open(r.Unlogged).Cursor()
		for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
			if !s.isComplete || s.rows[storedKey+string(cursor.Key())] != nil {
				digests[string(cursor.Key())] = slices.Clone(cursor.Value())
			}
		}
		if err := cursor.Err(); err != nil {
			return nil, err
		}
	}
	return digests, nil
}

// doubtCopied is for the records that lastDigests leaves out. Such a copy may have been made of this file, edits and all. So
// nothing says what was taken of a row that both have edited.
func (s *sheet) doubtCopied(records []history.Intake) (err error) {
	for _, r := range records {
		if !r.IsRewritten || s.watcher == nil || err != nil {
			continue
		}
		var former map[string]string
		if former, err = s.formerKeys(); err != nil {
			return err
		}
		digests := s.env.Trees.Open(r.Unlogged)
		err = s.eachKey(s.entries[s.takenEntries:], func(_ entry, op string, key []byte) error {
			_, wasTaken, err := digests.Get(key)
			if wasTaken && op != opAtRisk && !isCounted(op) {
				s.unknown = append(s.unknown, []byte(cmp.Or(former[string(key)], string(key))))
			}
			return err
		})
	}
	return err
}

// unloggedBirth returns that of the new rows of which the log says nothing.
func (h *Header) unloggedBirth() table.Birth { return table.DerivedBirth([]byte(h.Generation)) }
