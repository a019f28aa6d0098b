package browse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// An Op is how a Filter compares.
type Op string

// The comparisons. NULL passes only Empty and IsNot.
const (
	Is       Op = "is"
	IsNot    Op = "is-not"
	AtLeast  Op = "at-least"
	AtMost   Op = "at-most"
	Contains Op = "contains"
	Empty    Op = "empty"
	NotEmpty Op = "not-empty"
)

// A Filter is a condition on one column. Its Value is written as in a file.
type Filter struct {
	Column string `json:"column"`
	Op     Op     `json:"op"`
	Value  string `json:"value"`
	// AnyCase makes Is and IsNot ignore the case of text.
	AnyCase bool `json:"any_case"`
}

// A Caption gives the words that are shown beside the values of a column. Many goroutines call Of at once.
type Caption struct {
	Column int
	Of     func(value.Value) (string, error)
}

// A test is a Filter, ready to use.
type test struct {
	column    int
	op        Op
	value     value.Value
	collation lite.Collation
	// anyCase means that value is text in lower case, and is compared with the same of a row's.
	anyCase bool
}

// bounds reports whether the test compares a column in a way that an index on it can settle.
func (t test) bounds(column int, op Op) bool { return t.column == column && t.op == op && !t.anyCase }

func column(l *table.Layout, name string) (int, error) {
	positions, err := l.Positions([]string{name})
	if err != nil {
		return 0, err
	}
	return positions[0], nil
}

func compile(l *table.Layout, filters []Filter) (tests []test, err error) {
	for _, f := range filters {
		t := test{op: f.Op}
		if t.column, err = column(l, f.Column); err != nil {
			return nil, err
		}
		c := l.Columns[t.column]
		c.Type = c.Type.Typed()
		t.collation = lite.CollationOf(c)
		switch f.Op {
		case Is, IsNot, AtLeast, AtMost:
			if t.value, err = c.Type.Parse([]byte(f.Value)); err != nil {
				return nil, fmt.Errorf("%s: %w", c.Name, err)
			}
			t.anyCase = f.AnyCase && (f.Op == Is || f.Op == IsNot) && c.Type.Kind == value.KindText
			if t.anyCase {
				t.value = value.TextBytes(appendLower(nil, t.value.Bytes()))
			}
		case Contains:
			t.value = value.TextBytes(AppendFolded(nil, []byte(f.Value)))
		case Empty, NotEmpty:
		default:
			return nil, fmt.Errorf("%q is no way to compare", f.Op)
		}
		tests = append(tests, t)
	}
	return tests, nil
}

// A sieve tests rows. Each goroutine needs its own copy, made before first use.
type sieve struct {
	env *table.Env
	// private are the positions of the PRIVATE columns.
	private []int
	// yesOrNo says which columns are BOOLEAN.
	yesOrNo []bool
	tests   []test
	words   [][]byte
	// searched are the columns in which one of the words could be.
	searched      []int
	text, scratch []byte
	captions      []Caption
	// recent has the last of each caption, since neighbouring rows often share a value.
	recent []recentCaption
}

type recentCaption struct{ key, text []byte }

func newSieve(env *table.Env, l *table.Layout, tests []test, q Query) sieve {
	s := sieve{env: env, private: l.ColumnsOf(value.KindPrivate), tests: tests, words: bytes.Fields(AppendFolded(nil, []byte(q.Text))), captions: q.Captions}
	numeric := false
	for _, word := range s.words {
		numeric = numeric || strings.Trim(string(word), "0123456789.+-e") == ""
	}
	for i, c := range l.Columns {
		s.yesOrNo = append(s.yesOrNo, c.Type.Typed().Kind == value.KindBoolean)
		if class := c.Type.Class(); len(s.words) > 0 && (class == value.ClassText || s.yesOrNo[i] || numeric && class != value.ClassBlob) {
			s.searched = append(s.searched, i)
		}
	}
	return s
}

// plain returns a cell as it is searched and sorted. A private one that this laptop can't read counts as NULL.
func (s *sieve) plain(column int, v value.Value) value.Value {
	if s.private != nil && slices.Contains(s.private, column) {
		v, _ = s.env.Keys.Reveal(v)
	}
	return v
}

var errUnreadable = errors.New("this laptop can't read that private column, so it can only filter by whether a cell is empty")

// isUnreadable is for a cell of which plain gave NULL.
func (s *sieve) isUnreadable(cell value.Value) bool {
	return !cell.IsNull() && !s.env.Keys.IsDamaged(cell)
}

func (s *sieve) passesAll() bool { return len(s.tests) == 0 && len(s.words) == 0 }

func (s *sieve) passes(row *table.Row) (bool, error) {
	for i := range s.tests {
		t := &s.tests[i]
		v := row.Column(t.column)
		if t.op != Empty && t.op != NotEmpty {
			v = s.plain(t.column, v)
		}
		if v.IsNull() && s.isUnreadable(row.Column(t.column)) {
			return false, errUnreadable
		}
		if !s.holds(t, v) {
			return false, nil
		}
	}
	s.text = s.text[:0]
	for _, i := range s.searched {
		s.text = append(s.appendText(s.text, i, s.plain(i, row.Column(i))), ' ')
	}
	if found := s.hasWords(); found || len(s.captions) == 0 {
		return found, nil
	}
	err := s.appendCaptions(row)
	return s.hasWords(), err
}

// appendCaptions adds a row's captions to the text.
func (s *sieve) appendCaptions(row *table.Row) error {
	if s.recent == nil {
		s.recent = make([]recentCaption, len(s.captions))
	}
	for n, caption := range s.captions {
		v := row.Column(caption.Column)
		if v.IsNull() {
			continue
		}
		recent := &s.recent[n]
		s.scratch = value.AppendKey(s.scratch[:0], v)
		if !bytes.Equal(s.scratch, recent.key) {
			text, err := caption.Of(v)
			if err != nil {
				return err
			}
			recent.key = append(recent.key[:0], s.scratch...)
			recent.text = AppendFolded(recent.text[:0], value.Text(text).Bytes())
		}
		s.text = append(append(s.text, recent.text...), ' ')
	}
	return nil
}

func (s *sieve) hasWords() bool {
	for _, word := range s.words {
		if !bytes.Contains(s.text, word) {
			return false
		}
	}
	return true
}

func (s *sieve) holds(t *test, v value.Value) bool {
	switch {
	case v.IsNull():
		return t.op == Empty || t.op == IsNot
	case t.op == Empty || t.op == NotEmpty:
		return t.op == NotEmpty
	case t.op == Contains:
		s.text = s.appendText(s.text[:0], t.column, v)
		return bytes.Contains(s.text, t.value.Bytes())
	case t.anyCase:
		s.text = appendLower(s.text[:0], v.AppendText(s.scratch[:0]))
		return bytes.Equal(s.text, t.value.Bytes()) == (t.op == Is)
	}
	var order int
	switch class := v.Class(); {
	case class != t.value.Class(): // a misfit, in an open merge
		return t.op == IsNot
	case class == value.ClassInt:
		order = cmp.Compare(v.Int(), t.value.Int())
	case class == value.ClassReal:
		order = cmp.Compare(v.Real(), t.value.Real())
	default:
		order = t.collation.Compare(v.Bytes(), t.value.Bytes())
	}
	switch t.op {
	case Is:
		return order == 0
	case IsNot:
		return order != 0
	case AtLeast:
		return order >= 0
	default:
		return order <= 0
	}
}

// appendText appends a value as it is shown, folded.
func (s *sieve) appendText(dst []byte, column int, v value.Value) []byte {
	if s.yesOrNo[column] && v.Equal(value.Int(1)) {
		return append(dst, "yes"...)
	}
	if s.yesOrNo[column] && v.Equal(value.Int(0)) {
		return append(dst, "no"...)
	}
	if v.Class() == value.ClassText {
		return AppendFolded(dst, v.Bytes())
	}
	s.scratch = v.AppendText(s.scratch[:0])
	return appendLower(dst, s.scratch)
}

// AppendFolded appends a text as a search compares it: in lower case, and without accents.
func AppendFolded(dst, text []byte) []byte {
	start := len(dst)
	dst = appendLower(dst, text)
	if !slices.ContainsFunc(text, func(c byte) bool { return c >= utf8.RuneSelf }) {
		return dst
	}
	decomposed := norm.NFD.String(string(dst[start:]))
	dst = dst[:start]
	for _, r := range decomposed {
		if isAccent := 0x300 <= r && r <= 0x36f; !isAccent {
			dst = utf8.AppendRune(dst, r)
		}
	}
	return dst
}

func appendLower(dst, text []byte) []byte {
	for i, c := range text {
		if c >= utf8.RuneSelf {
			for _, r := range string(text[i:]) {
				dst = utf8.AppendRune(dst, unicode.ToLower(r))
			}
			break
		}
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		dst = append(dst, c)
	}
	return dst
}
