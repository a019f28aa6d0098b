package corrections

import (
	"crypto/hmac"
	"crypto/sha256"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A Salt is a secret of one laptop. Without it, a digest says nothing of the row that it names.
type Salt string

func (s Salt) digest(data []byte) []byte {
	const size = 12
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write(data)
	return mac.Sum([]byte(byDigest))[:len(byDigest)+size]
}

// names returns those of a row that the history lacks: by its key, and by its cells if the key may have been made up.
func (s Salt) names(l *table.Layout, key []byte, row []value.Value) [][]byte {
	names := [][]byte{s.digest(key)}
	if columns := namingColumns(l); columns != nil {
		var cells []byte
		for _, i := range columns {
			cells = value.AppendCell(cells, row[i])
		}
		names = append(names, s.digest(cells))
	}
	return names
}

// maker is the same for two layouts just if they give a row the same names.
func (s Salt) maker(l *table.Layout) []byte {
	types := "types"
	for _, columns := range [][]int{l.KeyColumns, namingColumns(l)} {
		for _, i := range columns {
			types += " " + l.Columns[i].Type.String()
		}
	}
	return s.digest([]byte(types))
}

// namingColumns returns those in which a file gives a row the same cells each time, if it may not give its key.
func namingColumns(l *table.Layout) (columns []int) {
	if !l.Keyless() && l.MadeUpKey() < 0 && l.Columns[l.KeyColumns[0]].Default == "" {
		return nil
	}
	for i, c := range l.Columns {
		if !l.InKey(i) && c.Default == "" && c.Type.Kind != value.KindPrivate {
			columns = append(columns, i)
		}
	}
	return columns
}
