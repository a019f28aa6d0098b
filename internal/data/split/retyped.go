package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A person may move a row by deleting it and typing it in again. If only the new row waited, the shared branch would
// have neither, and a rejection would leave it so.

// followRetyped picks the deletion of each row that resembles a new one which waits, if one commit made both changes.
func (s *selection) followRetyped(ctx context.Context, p *part) error {
	if p.whole != "" || len(p.rows) == p.compared {
		return nil
	}
	p.compared = len(p.rows)
	waiting, err := p.waitingLikenesses()
	originals := map[string][]byte{}
	for i := 0; i < len(s.work) && len(waiting) > 0 && err == nil; i++ {
		c := s.work[i]
		if c.MayDelete() && slices.ContainsFunc(c.Fields.Stems(), func(stem uint32) bool { return waiting[stem] != nil }) {
			err = p.findOriginals(s.editsOf(ctx, c, p.To), c.Fields.Stems(), waiting, originals)
		}
	}
	if len(originals) == 0 || err != nil {
		return err
	}
	return s.holdOriginals(p, originals)
}

// likenesses has the keys of some new rows, by the stems of their births and then by their resemblances.
type likenesses map[uint32]map[uint64][]byte

// waitingLikenesses returns those of the new rows that wait.
func (p *part) waitingLikenesses() (likenesses, error) {
	waiting := likenesses{}
	reader := rowops.NewChangeReader(p.Layout())
	for change, err := range p.heldChanges() {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return nil, err
		}
		if was != nil || now == nil {
			continue
		}
		stem := now.ID().Birth.Stem()
		if waiting[stem] == nil {
			waiting[stem] = map[uint64][]byte{}
		}
		key := slices.Clone(change.Key)
		for _, digest := range rowops.Resemblances(p.Layout(), now) {
			waiting[stem][digest] = key
		}
	}
	return waiting, nil
}

// findOriginals enters, by their first keys, the rows that one commit deleted and may have typed in again. Each gets the new row's key.
func (p *part) findOriginals(edits tree.Changes, stems []uint32, waiting likenesses, originals map[string][]byte) error {
	reader := rowops.NewChangeReader(p.To)
	for change, err := range edits {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		for i := 0; i < len(stems) && was != nil && now == nil; i++ {
			for _, digest := range rowops.Resemblances(p.To, was) {
				if key := waiting[stems[i]][digest]; key != nil {
					originals[was.ID().First] = key
				}
			}
		}
	}
	return nil
}

func (s *selection) holdOriginals(p *part, originals map[string][]byte) error {
	for change, err := range p.tyingChanges() {
		if err != nil {
			return err
		}
		key := originals[table.IDOf(change.Key, change.Old).First]
		if change.New == nil && key != nil && !p.holdsChange(change) {
			s.holdRow(p, change.Key, "it may have been typed in again as "+describeRow(p.To, key)+", which waits")
		}
	}
	return nil
}
