package guard

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// Check returns the error that a query would meet for the condition of one of a table's CHECK constraints.
func Check(l *table.Layout, condition string) error {
	g := New(oneTable{l})
	g.isCheck = true
	g.HasPrivate = len(l.ColumnsOf(value.KindPrivate)) > 0
	_, err := g.Query("SELECT 1 FROM " + sqltext.Quote(l.Name) + " WHERE (" + condition + "\n)")
	return err
}

// refuseSpellings is for a comparison in a CHECK to which a query would give a type's collation. A CHECK gets none, since
// its answers must never change. So it may compare such a value only with others that are spelled as they are stored.
func (p *guarding) refuseSpellings(e *syntax.Expr, collations []lite.Collation, scope *syntax.Scope) error {
	var operands []*syntax.Expr
	for _, arg := range e.Args {
		operands = append(operands, arg.Fields()...)
	}
	collation := slices.Max(collations)
	isHeeded := len(operands) == 2 && e.Kind != syntax.In && p.origin(operands[1], scope).direct // SQLite takes that column's
	for i := 0; i < len(operands) && !isHeeded; i++ {
		operands = append(operands, passedThrough(operands[i])...)
	}
	for _, operand := range operands {
		if o := p.origin(operand, scope); o.kind == value.KindText {
			return fmt.Errorf("it would compare %s as mere text with a date, a time or a UUID: put that column first, by itself", o.name)
		}
		if isHeeded || operand.Kind != syntax.Literal || operand.Token.Kind != sqltext.String {
			continue
		}
		text := operand.Token.Unquoted()
		if stored := string(collation.Normal([]byte(text))); stored != text {
			return fmt.Errorf("it would compare %s as mere text: write it as '%s'", operand.Token.Text, stored)
		}
	}
	return nil
}

// oneTable is the Schema of a constraint, which can name no other table.
type oneTable struct{ layout *table.Layout }

func (t oneTable) Columns(string) []table.Column { return t.layout.Columns }

func (oneTable) View(string) string { return "" }
