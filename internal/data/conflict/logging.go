package conflict

import (
	"encoding/binary"
	"slices"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// Writing a resolution costs more than carrying it out. So those of small cells are put off, until Finish at the latest,
// and then encoded on all cores.
const (
	mostPutOff = 16 << 10
	smallCell  = 256
	// encodedAtOnce is how many one goroutine takes.
	encodedAtOnce = 512
)

// A settlement says that a conflict was settled, how, and with what result.
type settlement struct {
	conflict *record.Conflict
	how      string
	result   rowops.Row
	serial   int
}

// logResolution logs a settlement.
func (o *Open) logResolution(c *record.Conflict, how string, result rowops.Row) error {
	o.Logged++
	o.Reaching = o.Reaching || c.Kind != record.Cell || isCount(c) && !keepsOurs(how)
	s := settlement{c, how, result, o.Logged}
	size := max(len(c.Sides[Base].Data), len(c.Sides[Ours].Data), len(c.Sides[Theirs].Data), len(result.Data))
	if o.mayPutOff && c.Kind == record.Cell && size <= smallCell {
		if o.putOff = append(o.putOff, s); len(o.putOff) < mostPutOff {
			return nil
		}
		return o.writeLog()
	}
	r, err := o.resolutionOf(s)
	if err == nil {
		err = c.PutKnots(o.log, r, s.serial)
	}
	if err != nil {
		return err
	}
	return o.log.Put(s.key(), r.Encode())
}

func (s settlement) key() []byte { return logKey(s.conflict.Place(), s.serial) }

func logKey(place []byte, serial int) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(place), uint32(serial))
}

func (o *Open) resolutionOf(s settlement) (r record.Resolution, err error) {
	c := s.conflict
	row, err := o.show(c)
	if err != nil {
		return r, err
	}
	shown, err := display(c, s.result)
	r = record.Resolution{Values: append(row.Values, value.Text(s.how), shown), TheirCommit: o.Sources[c.Source].Theirs.Commit, Absent: row.Absent, Keys: c.Keys()}
	if c.Kind == record.Rule {
		r.TheirCommit = o.Sources[c.Source].Head
	} else if c.Key == nil {
		r.Object = c.Object()
		r.Aspects = c.Aspects
	}
	return r, err
}

// writeLog logs the settlements that were put off.
func (o *Open) writeLog() error {
	putOff := o.putOff
	o.putOff = nil
	parts := func(yield func([]settlement, error) bool) {
		for part := range slices.Chunk(putOff, encodedAtOnce) {
			if !yield(part, nil) {
				return
			}
		}
	}
	for entries, err := range async.Map(parts, nil, o.encode) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = o.log.Put(entries[i].Key, entries[i].Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *Open) encode(settled []settlement) ([]tree.Edit, error) {
	entries := make([]tree.Edit, len(settled))
	for i, s := range settled {
		r, err := o.resolutionOf(s)
		if err != nil {
			return nil, err
		}
		entries[i] = tree.Edit{Key: s.key(), Value: r.Encode()}
	}
	return entries, nil
}
