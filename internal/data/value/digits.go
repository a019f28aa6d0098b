package value

import (
	"bytes"
	"math/big"
	"strconv"
)

// exactDigits is how many digits any real holds.
const exactDigits = 15

// KeepsDigits returns a *MisfitError if Coerce would read a text as another number: a long whole number that a REAL
// rounds, or a long fraction that an INTEGER takes for whole. Coerce can't refuse those, since old commits are rebuilt by it.
func (t Type) KeepsDigits(v Value) error {
	if v.class != ClassText || len(v.b) <= exactDigits || t.Class() > ClassReal {
		return nil
	}
	fitted, _ := t.Coerce(v) // a misfit is NULL, and is for the caller's own call to report
	text := string(bytes.TrimSpace(v.Bytes()))
	if fitted.class == ClassInt && !isWhole(text) {
		return t.misfit(v, "it is not a whole number")
	}
	if whole, ok := new(big.Int).SetString(text, 10); ok && fitted.class == ClassReal && !spellsReal(whole.String(), fitted.Real()) {
		return t.misfit(v, "it would lose digits")
	}
	return nil
}

func isWhole(number string) bool {
	exact, ok := new(big.Rat).SetString(number)
	return ok && exact.IsInt()
}

// spellsReal reports whether a whole number's digits are those of f, in full or in its shortest spelling.
func spellsReal(digits string, f float64) bool {
	return digits == strconv.FormatFloat(f, 'f', 0, 64) || digits == strconv.FormatFloat(f, 'f', -1, 64)
}
