package part

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// A condition tests the rows of one table. It is evaluated as a CHECK is, since every laptop to which a file comes back must
// work out the same part, at any time.
type condition struct {
	check table.CheckFunc
	// columns are those that it may read. answers has what it gave for some rows, by their cells in those.
	columns []int
	answers map[string]bool
	cells   []byte
}

func compileConditions(env *table.Env, catalog *table.Catalog, texts []string) (map[*table.Layout]*condition, error) {
	wheres := map[*table.Layout][]string{}
	for _, text := range texts {
		name, where, err := splitCondition(text)
		if err != nil {
			return nil, err
		}
		l, err := find(catalog, name)
		if err != nil {
			return nil, err
		}
		wheres[l] = append(wheres[l], "("+where+")")
	}
	conditions := map[*table.Layout]*condition{}
	for l, list := range wheres {
		c, err := compileCondition(env, l, strings.Join(list, " OR "))
		if err != nil {
			return nil, err
		}
		conditions[l] = c
	}
	return conditions, nil
}

func splitCondition(text string) (name, where string, err error) {
	switch tokens := sqltext.Tokens(text); {
	case len(tokens) == 1:
		return tokens[0].Unquoted(), "1", nil
	case len(tokens) < 3 || !tokens[1].Is("WHERE") || !isOneExpression(tokens[2:]):
		return "", "", fmt.Errorf("a part is chosen by a table and a condition, as in \"sites WHERE watershed = 'Gila'\", and not by %q", text)
	case slices.ContainsFunc(tokens, func(t sqltext.Token) bool { return t.Is("SELECT") }):
		return "", "", fmt.Errorf("the condition %q has a subquery: give the parent table a condition of its own, and its descendants follow", text)
	default:
		return tokens[0].Unquoted(), text[tokens[2].Pos:tokens[len(tokens)-1].End()], nil
	}
}

// isOneExpression reports whether some SQL stays within brackets that are put around it.
func isOneExpression(tokens []sqltext.Token) bool {
	depth := 0
	for _, t := range tokens {
		switch {
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		}
		if depth < 0 || t.Is(";") {
			return false
		}
	}
	return depth == 0
}

func compileCondition(env *table.Env, l *table.Layout, where string) (*condition, error) {
	probe := *l
	probe.Checks = []table.Check{{Expr: "coalesce(" + where + ", 0)"}}
	check, err := env.CompileChecks(&probe)
	if err != nil {
		cause := strings.TrimPrefix(err.Error(), fmt.Sprintf("table %s: CHECK (%s): ", l.Name, probe.Checks[0].Expr))
		return nil, fmt.Errorf("%s WHERE %s: %s", l.Name, where, strings.Replace(cause, "a CHECK", "a part's condition", 1))
	}
	c := &condition{check: check, answers: map[string]bool{}}
	for i, column := range l.Columns {
		if sqltext.Mentions(where, column.Name) {
			c.columns = append(c.columns, i)
		}
	}
	return c, nil
}

func (c *condition) holds(row *table.Row) (bool, error) {
	const mostAnswers, mostBytes = 1 << 16, 256
	c.cells = c.cells[:0]
	for _, i := range c.columns {
		cell := row.Raw(i)
		c.cells = append(binary.AppendUvarint(c.cells, uint64(len(cell))), cell...)
	}
	if answer, ok := c.answers[string(c.cells)]; ok {
		return answer, nil
	}
	broken, err := c.check(row.AppendValues(nil))
	if err == nil && len(c.answers) < mostAnswers && len(c.cells) < mostBytes {
		c.answers[string(c.cells)] = len(broken) == 0
	}
	return len(broken) == 0, err
}
