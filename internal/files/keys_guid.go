package files

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
)

// guid matches a GUID as ArcGIS, ODK or any other program writes it.
var guid = regexp.MustCompile(`^(?:\{|uuid:)?([[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12})\}?$`)

// mostGUIDs is how many new keys are looked for in other spellings. A program respells all of a file's, or none.
const mostGUIDs = 10_000

// otherSpellings returns the other ways to write a GUID, or nothing for any other text.
func otherSpellings(text []byte) []string {
	found := guid.FindSubmatch(text)
	if found == nil {
		return nil
	}
	var all []string
	for _, bare := range []string{strings.ToLower(string(found[1])), strings.ToUpper(string(found[1]))} {
		all = append(all, bare, "{"+bare+"}", "uuid:"+bare)
	}
	return slices.DeleteFunc(all, func(spelling string) bool { return spelling == string(text) })
}

// askAlikeGUIDs returns a Question if the file adds a text key that is a GUID which the table has in another spelling.
func (im *importer) askAlikeGUIDs(_ context.Context, d *draft) error {
	if im.ExactKeys || d.Added == 0 || len(d.odd.columns) == 0 || d.current.Root().IsZero() {
		return nil
	}
	row := d.layout.NewRow()
	tried := 0
	for p, err := range d.pairs(d.base, false) {
		if err != nil || tried == mostGUIDs {
			return err
		}
		if p.old != nil || p.from != nil {
			continue
		}
		tried++
		if err := row.Reset(p.key, p.cells); err != nil {
			return err
		}
		pair, err := d.respelledGUID(row.AppendValues(nil))
		if err != nil {
			return err
		}
		if pair != "" {
			why := fmt.Sprintf("the file has a new key that %s has in another spelling, so its row would be there twice: write the keys as the table does", im.table.Name)
			return &Question{Kind: AskKeys, Why: why, Rows: []string{pair}, Choices: []Choice{differentThings}}
		}
	}
	return nil
}

// respelledGUID describes a row's key beside that of the table which has one of its GUIDs in another spelling, if there is one.
func (d *draft) respelledGUID(row []value.Value) (string, error) {
	for _, i := range d.odd.columns {
		other := slices.Clone(row)
		for _, spelling := range otherSpellings(row[i].Bytes()) {
			other[i] = value.Text(spelling)
			key, _ := d.layout.AppendKey(nil, other) // no part is NULL
			if _, found, err := d.current.Get(key); found || err != nil {
				return d.spellKey(row) + " looks like " + d.spellKey(other), err
			}
		}
	}
	return "", nil
}
