package sqltext

import (
	"strings"
	"sync"
)

// Quote returns a name in double quotes.
func Quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// QuoteIfNeeded returns a name bare if it can't be taken for anything else, and otherwise as Quote does.
func QuoteIfNeeded(name string) string {
	if name == "" || name[0] == '$' || isDigit(name[0]) || wordSize(name) < len(name) || strings.HasPrefix(name, "\ufeff") ||
		listed(reserved, name) || listed(contextual, name) {
		return Quote(name)
	}
	return name
}

// Reserved words are never names unless quoted. Contextual ones are names only where an operand is due.
const (
	reserved = " ADD ALL ALTER AND AS AUTOINCREMENT BETWEEN CASE CHECK COLLATE COMMIT CONSTRAINT CREATE CURRENT_DATE" +
		" CURRENT_TIME CURRENT_TIMESTAMP DEFAULT DEFERRABLE DELETE DISTINCT DROP ELSE ESCAPE EXCEPT EXISTS FOREIGN FROM GROUP" +
		" HAVING IN INDEX INSERT INTERSECT INTO IS ISNULL JOIN LIMIT NOT NOTHING NOTNULL NULL ON OR ORDER PRIMARY REFERENCES" +
		" RETURNING SELECT SET TABLE THEN TO TRANSACTION UNION UNIQUE UPDATE USING VALUES WHEN WHERE "
	contextual = " ASC BY CAST CROSS DESC END FALSE FILTER FULL GLOB IF INDEXED INNER LEFT LIKE MATCH NATURAL NULLS OFFSET OUTER" +
		" OVER PARTITION RAISE RECURSIVE REGEXP RIGHT TRUE VIEW WINDOW WITH "
)

func listed(list, word string) bool { return strings.Contains(list, " "+strings.ToUpper(word)+" ") }

var reservedOfLength = sync.OnceValue(func() map[int][]string {
	words := map[int][]string{}
	for word := range strings.FieldsSeq(reserved) {
		words[len(word)] = append(words[len(word)], word)
	}
	return words
})

// CanName reports whether SQLite takes the token for a name where only a name can stand. It takes a string too.
func (t Token) CanName() bool {
	if t.Kind != Word {
		return t.Kind == Quoted || t.Kind == String
	}
	return !t.Is(reservedOfLength()[len(t.Text)]...) || t.Is("CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP")
}

// Identifiers returns the tokens of an expression or a query that may name a table, a column or an alias.
// Keywords and the names of functions, collations and the types in casts are left out.
func Identifiers(sql string) (names []Token) {
	tokens := append(Tokens(sql), Token{})
	var casts []bool // for each open bracket, whether it is a CAST's
	var last Token
	operandDue, inType := true, false
	for i, t := range tokens[:len(tokens)-1] {
		switch {
		case t.Is("("):
			casts = append(casts, last.Is("CAST"))
			operandDue = true
		case t.Is(")"):
			casts = casts[:max(len(casts)-1, 0)]
			operandDue = false
			inType = false
		case t.Is("AS") && len(casts) > 0 && casts[len(casts)-1]:
			inType = true
		case t.Is("NOT"): // as in "a NOT LIKE b" and "NOT a", what is due stays due
		case isKeyword(t, last, operandDue):
			operandDue = !t.Is("NULL", "END", "ISNULL", "NOTNULL", "ASC", "DESC", "NATURAL", "LEFT", "RIGHT", "FULL")
		default:
			if t.IsName() && !inType && !last.Is("COLLATE") && !tokens[i+1].Is("(") {
				names = append(names, t)
			}
			operandDue = t.Kind == Symbol
		}
		last = t
	}
	return names
}

// isKeyword reports whether t is a keyword where it stands. Some words are one only where no operand is due.
func isKeyword(t, before Token, operandDue bool) bool {
	if t.Is("BY", "VIEW") && before.Is("GROUP", "ORDER", "CREATE") {
		return true
	}
	return t.Kind == Word && (listed(reserved, t.Text) || listed(contextual, t.Text) && !operandDue)
}

// RenameIdentifiers replaces each of Identifiers with what rename returns for it, given without quotes. All are
// renamed at once, so two names can swap. Whatever keeps its name keeps its spelling.
func RenameIdentifiers(sql string, rename func(name string) string) string {
	var edits []Edit
	for _, t := range Identifiers(sql) {
		if name := rename(t.Unquoted()); name != t.Unquoted() {
			edits = append(edits, Edit{t.Pos, t.End(), QuoteIfNeeded(name)})
		}
	}
	return Splice(sql, edits)
}

// NameList writes names in brackets, as a key or an index lists its columns.
func NameList(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = QuoteIfNeeded(name)
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}
