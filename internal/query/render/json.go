package render

import (
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"tabletrail/internal/value"
)

func (p *Printer) json(rows Rows, more bool) (err error) {
	var names []string
	var keys [][]byte
	for _, name := range rows.Names() {
		unique := name
		for n := 1; slices.Contains(names, unique); n++ {
			unique = fmt.Sprintf("%s:%d", name, n)
		}
		names, keys = append(names, unique), append(keys, append(appendString(nil, []byte(unique)), ':'))
	}
	for ; more && err == nil; more = rows.Next() {
		line := append(p.out.AvailableBuffer(), ",\n{"...)
		if p.objects++; p.objects == 1 {
			line[0] = '['
		}
		for i, v := range rows.Values() {
			line = append(AppendJSON(append(line, keys[i]...), v), ',')
		}
		line[len(line)-1] = '}'
		_, err = p.out.Write(line)
	}
	return err
}

// AppendJSON appends a value as JSON. A blob is a hexadecimal string, and infinity a number too large to hold.
func AppendJSON(dst []byte, v value.Value) []byte {
	switch class := v.Class(); {
	case class == value.ClassNull:
		return append(dst, "null"...)
	case class == value.ClassText:
		return appendString(dst, v.Bytes())
	case class == value.ClassBlob:
		return append(v.AppendText(append(dst, '"')), '"')
	case class == value.ClassReal && math.IsInf(v.Real(), 0):
		return fmt.Appendf(dst, "%.0fe999", math.Copysign(9, v.Real()))
	default:
		return v.AppendText(dst)
	}
}

// appendString escapes more than JSON demands, so that the result is safe on a terminal.
func appendString(dst, text []byte) []byte {
	dst = append(dst, '"')
	for _, r := range string(text) {
		switch {
		case r == '"' || r == '\\':
			dst = append(dst, '\\', byte(r))
		case r == '\n':
			dst = append(dst, `\n`...)
		case unsafe(r):
			dst = fmt.Appendf(dst, `\u%04x`, r)
		default:
			dst = utf8.AppendRune(dst, r)
		}
	}
	return append(dst, '"')
}
