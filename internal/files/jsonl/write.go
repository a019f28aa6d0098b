// Package jsonl reads and writes JSON Lines: one object for each row. It also reads one array of objects, and the
// downloads of OData, KoboToolbox and GeoJSON, which wrap such an array.
package jsonl

import (
	"io"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// Write writes a whole table. A blob is hexadecimal, and a JSON column is a string, which keeps its exact text.
func Write(w io.Writer, t grid.Table) error {
	members := make([][]byte, len(t.Names))
	for i, name := range t.Names {
		members[i] = append(appendString([]byte{','}, []byte(name)), ':')
	}
	members[0][0] = '{'
	return t.Print(w, func(dst []byte, row []value.Value) []byte {
		for i, v := range row {
			dst = append(dst, members[i]...)
			switch {
			case v.IsNull():
				dst = append(dst, "null"...)
			case v.Class() == value.ClassText:
				dst = appendString(dst, v.Bytes())
			case v.Class() == value.ClassBlob:
				dst = append(v.AppendText(append(dst, '"')), '"')
			case t.Types[i].Kind == value.KindBoolean:
				dst = append(dst, [...]string{"false", "true"}[v.Int()&1]...)
			default:
				dst = v.AppendText(dst)
			}
		}
		return append(dst, "}\n"...)
	})
}

func appendString(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	plain := 0
	for plain < len(text) && text[plain] >= ' ' && text[plain] != '"' && text[plain] != '\\' {
		plain++
	}
	dst = append(dst, text[:plain]...)
	for _, c := range text[plain:] {
		switch {
		case c == '"' || c == '\\':
			dst = append(dst, '\\', c)
		case c == '\n':
			dst = append(dst, `\n`...)
		case c < ' ':
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		default:
			dst = append(dst, c)
		}
	}
	return append(dst, '"')
}
