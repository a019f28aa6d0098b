package ui

import (
	"slices"
	"strings"

	"tabletrail"
)

// additionOf reads what was typed for a count of a stored row. "+3" adds 3 and "+-3" takes 3 away, and isAddition is then set.
// Any other value sets the count, and text is that. "-3" could mean either, so it needs one of those signs or "=".
func additionOf(c tabletrail.Column, typed string, exact bool) (text string, isAddition bool, err error) {
	text = strings.TrimSpace(typed)
	if amount, ok := strings.CutPrefix(text, "+"); ok {
		return amount, true, nil
	}
	if strings.HasPrefix(text, "-") && !exact {
		return "", false, wrongValue(c, "%s can be read in two ways. Type +%s to take that away, or =%[2]s to make it the count.", quoted(text), text)
	}
	return strings.TrimPrefix(text, "="), false, nil
}

// withPlainCounts returns a new row's cells without the signs that set a count or add to it. Both start from nothing there.
func withPlainCounts(t *tabletrail.Table, edits []cellEdit) []cellEdit {
	plain := slices.Clone(edits)
	for n, edit := range plain {
		if i, err := t.Position(edit.Column); err == nil && t.Columns[i].Type == "COUNTER" && edit.Value != nil {
			text, _, _ := additionOf(t.Columns[i], *edit.Value, true) // which refuses nothing that is exact
			plain[n].Value = &text
		}
	}
	return plain
}

// settledValue reads the value that is typed for a clash. A count has several values then, so none can be added to.
func settledValue(c tabletrail.Column, typed cell) (tabletrail.Value, error) {
	if c.Type != "COUNTER" || typed == nil {
		return parseCell(c, typed)
	}
	text := strings.TrimSpace(*typed)
	if strings.HasPrefix(text, "+") || strings.HasPrefix(text, "-") {
		return tabletrail.Value{}, wrongValue(c, "%s doesn't say which of the counts it changes. Type the count itself, or =-3 for one below zero.", quoted(text))
	}
	return parseCell(c, new(strings.TrimPrefix(text, "=")))
}

// takeAdditions returns a stored row's edits without those that add to a count, and the amounts of those by position.
func takeAdditions(t *tabletrail.Table, edits []cellEdit, exact bool) (sets []cellEdit, amounts map[int]int64, err error) {
	amounts = map[int]int64{}
	for _, edit := range edits {
		i, err := t.Position(edit.Column)
		if err != nil {
			return nil, nil, err
		}
		if t.Columns[i].Type != "COUNTER" || edit.Value == nil {
			sets = append(sets, edit)
			continue
		}
		text, isAddition, err := additionOf(t.Columns[i], *edit.Value, exact)
		if err != nil {
			return nil, nil, err
		}
		edit.Value = &text
		if !isAddition {
			sets = append(sets, edit)
			continue
		}
		amount, err := parseCell(t.Columns[i], &text)
		if err != nil {
			return nil, nil, err
		}
		amounts[i], _ = amount.Any().(int64)
	}
	return sets, amounts, nil
}
