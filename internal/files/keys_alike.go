package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
)

var differentThings = Choice{Text: "They are different things, and each gets its own row", Answer: Answer{ExactKeys: true}}

// askAlikeKeys returns a Question if the file adds a key that nobody could tell from another.
func (im *importer) askAlikeKeys(ctx context.Context, d *draft) error {
	if im.ExactKeys || d.Added == d.madeUp && d.moves == nil || len(d.odd.columns) == 0 {
		return nil
	}
	byPlain, err := d.odd.collect(ctx, d.current)
	if err != nil {
		return err
	}
	var pairs []string
	for plain, odd := range byPlain {
		pair, err := d.describeAlike(append(odd, plain))
		if err != nil {
			return err
		}
		if pair != "" {
			pairs = append(pairs, pair)
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	slices.Sort(pairs)
	return &Question{
		Kind: AskKeys,
		Why: fmt.Sprintf("the file has new keys (%d) that differ from others only in spaces or in their Unicode form, so their rows would be in %s twice: "+
			"write each such key in one way", len(pairs), im.table.Name),
		Rows:    pairs[:min(len(pairs), mostShown)],
		Choices: []Choice{differentThings},
	}
}

// describeAlike describes a new key among some that look alike, beside another that the table would have. It returns ""
// if there is no such pair.
func (d *draft) describeAlike(keys []string) (string, error) {
	var old, added []string
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		inFile, fileErr := origin.Row(d.layout, d.rows, []byte(key))
		now, nowErr := origin.Row(d.layout, d.current, []byte(key))
		_, inBase, baseErr := d.base.Get([]byte(key))
		if err := errors.Join(fileErr, nowErr, baseErr); err != nil {
			return "", err
		}
		switch {
		case inFile != nil && now == nil && !inBase:
			added = append(added, d.spellKey(inFile))
		case now != nil && (inFile != nil || !inBase):
			old = append(old, d.spellKey(now))
		}
	}
	if all := slices.Concat(added, old); len(added) > 0 && len(all) > 1 {
		return all[0] + " looks like " + all[len(all)-1], nil
	}
	return "", nil
}

// spellKey writes a row's key with all but ASCII escaped, so that the difference shows.
func (d *draft) spellKey(row []value.Value) string {
	var parts []string
	for _, i := range d.layout.KeyColumns {
		parts = append(parts, fmt.Sprintf("%+.60q", row[i].AppendText(nil)))
	}
	return strings.Join(parts, ", ")
}
