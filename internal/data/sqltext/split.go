package sqltext

import (
	"iter"
	"strings"
)

// A Statement is one statement of a script, without its semicolon or the comments around it.
type Statement struct {
	Text   string
	Line   int // where it starts, counting from 1
	Tokens int
}

// Split yields the statements of a script, leaving out empty ones.
func Split(script string) iter.Seq[Statement] {
	return func(yield func(Statement) bool) {
		start := -1
		end := 0
		line := 1
		counted := 0
		tokens := 0
		cut := func() bool {
			if start < 0 {
				return true
			}
			line += strings.Count(script[counted:start], "\n")
			counted, start = start, -1
			return yield(Statement{script[counted:end], line, tokens})
		}
		for t := range Scan(script) {
			switch {
			case t.Kind == Unclosed && t.Text[0] == '/': // the end of the text ends a comment
			case t.Text != ";":
				end = t.End()
				if start < 0 {
					start = t.Pos
					tokens = 0
				}
				tokens++
			case !cut():
				return
			}
		}
		cut()
	}
}

// Complete reports whether the text leaves no statement unfinished: it is empty, or ends with a semicolon.
func Complete(sql string) bool {
	complete := true
	for t := range Scan(sql) {
		complete = t.Text == ";"
	}
	return complete
}

// Nesting returns 1 for an opening bracket, -1 for a closing one, and otherwise 0.
func (t Token) Nesting() int {
	switch t.Text {
	case "(":
		return 1
	case ")":
		return -1
	default:
		return 0
	}
}
