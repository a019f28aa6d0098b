package ui

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"tabletrail"
)

// The ways in which people write a number, other than the plain one.
var (
	decimalComma   = regexp.MustCompile(`^[+-]?\d*,\d+$`)
	commaThousands = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	pointThousands = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}(\.\d{3})+(,\d+)?$`)
	// oneGroup is a thousand and more to some people, and a number with three decimals to others.
	oneGroup = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	// abbreviated is how a spreadsheet shows a long whole number, such as an id, without its last digits.
	abbreviated = regexp.MustCompile(`^[+-]?\d([.,]\d{1,10})?E\+(0\d|1[0-8])$`)
)

func isText(c tabletrail.Column) bool { return c.Type == "TEXT" || c.BaseType() == "VARCHAR" }

func isWhole(c tabletrail.Column) bool { return c.Type == "INTEGER" || c.Type == "COUNTER" }

func isNumber(c tabletrail.Column) bool {
	return isWhole(c) || slices.Contains([]string{"REAL", "DECIMAL"}, c.BaseType())
}

// parseCell reads what a person typed for a column. Spaces around anything but text are dropped.
func parseCell(c tabletrail.Column, typed cell) (tabletrail.Value, error) {
	if typed == nil {
		return tabletrail.Value{}, nil
	}
	text := *typed
	if c.Group() != "" && strings.HasPrefix(text, "sealed:") {
		return c.Parse(text)
	}
	if v, err := c.Parse(text); err == nil && v.IsSealed() {
		return tabletrail.Value{}, wrongValue(c, "That is a private cell, which this laptop can't read, so it can't go in %s.", c.Name)
	}
	c = c.Plain()
	if !isText(c) && c.Type != "JSON" {
		text = strings.TrimSpace(text)
	}
	var err error
	switch {
	case isNumber(c):
		text, err = plainNumber(c, text)
	case isDate(c):
		text, err = plainDate(c, text)
	}
	if err != nil {
		return tabletrail.Value{}, err
	}
	v, err := c.Parse(text)
	misfit, ok := errors.AsType[*tabletrail.MisfitError](err)
	if !ok {
		return v, err
	}
	why := misfit.Why
	if c.Type == "FILE" {
		why = "it takes a file, so choose one, or drop one on the cell"
	}
	if size, limited := strings.CutPrefix(c.Type, "VARCHAR("); limited {
		why += ", and there is room for " + strings.TrimSuffix(size, ")")
	}
	return v, wrongValue(c, "%s doesn't fit %s: %s.", quoted(*typed), c.Name, why)
}

// refuseDoubtful refuses a value that would fit the column at a position, and is probably not what was meant.
func refuseDoubtful(t *tabletrail.Table, i int, edit cellEdit) error {
	c := t.Columns[i].Plain()
	trimmed := strings.TrimSpace(*edit.Value)
	switch {
	case c.Type == "INTEGER" && edit.Was != nil && strings.HasPrefix(trimmed, "+"):
		was := *edit.Was
		if t.Columns[i].Group() != "" {
			was = "the private number"
		}
		return wrongValue(c, "%s would replace %s, since only a COUNTER can be added to. Type the new number itself.", quoted(trimmed), was)
	case c.Key && isText(c) && !refers(t.Schema, i) && trimmed != *edit.Value && !sameCell(edit.Was, edit.Value):
		return wrongValue(c, "%s begins or ends with a space, so it would be another key than %s. Take the space out.", quoted(*edit.Value), quoted(trimmed))
	default:
		return nil
	}
}

// plainNumber respells a number that has a decimal comma, or marks between its thousands. One that could be either is refused.
func plainNumber(c tabletrail.Column, text string) (string, error) {
	without := func(mark string) string { return strings.ReplaceAll(text, mark, "") }
	switch {
	case isWhole(c) && abbreviated.MatchString(text):
		return "", wrongValue(c, "%s is a long number whose last digits a spreadsheet has hidden. Show them all there, and copy it again.", quoted(text))
	case oneGroup.MatchString(text):
		if !isWhole(c) && strings.Contains(text, ".") {
			return text, nil // as the grid itself shows it
		}
		whole := strings.NewReplacer(",", "", ".", "").Replace(text)
		if isWhole(c) {
			return "", wrongValue(c, "%s can be read in two ways. If you mean %s, type that.", quoted(text), whole)
		}
		return "", wrongValue(c, "%s can be read in two ways. Type %s or %s.", quoted(text), whole, strings.Replace(text, ",", ".", 1))
	case commaThousands.MatchString(text):
		return without(","), nil
	case pointThousands.MatchString(text):
		return strings.Replace(without("."), ",", ".", 1), nil
	case decimalComma.MatchString(text):
		return strings.Replace(text, ",", ".", 1), nil
	default:
		return text, nil
	}
}
