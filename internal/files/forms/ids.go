package forms

import (
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// An idKind says what a server's column shows about a submission.
type idKind uint8

const (
	// names marks a value that no other submission has, on any server. It may change at an edit.
	names idKind = 1 << iota
	// counts marks a number that no other submission has on the same server.
	counts
	// lasts marks a value that no edit changes.
	lasts
	// dates marks the second in which it arrived.
	dates
)

// idHeadings are those of ODK, Kobo, Ona, SurveyCTO, Survey123, Survey Solutions and Epicollect, in lower case.
var idHeadings = map[string]idKind{
	"__id": names | lasts, "meta/rootuuid": names | lasts, "globalid": names | lasts, "interview__id": names | lasts, "ec5_uuid": names | lasts,
	"_uuid": names, "instanceid": names, "meta/instanceid": names, "meta-instanceid": names, "meta/deprecatedid": names, "meta-deprecatedid": names,
	"_id": counts | lasts, "_submission_time": dates | lasts,
}

// IDs are the columns of a form's table that tell its submissions apart.
type IDs struct {
	*table.Layout
	// Same reports whether two values of a column are one answer.
	Same func(column int, was, is value.Value) bool
	// Prefix is the column whose text begins the keys of the form's repeats, or -1 if it has none.
	Prefix int

	naming, counting, lasting, dating []int
}

// Add says which heading feeds a column.
func (ids *IDs) Add(heading string, column int) {
	kind := idHeadings[strings.ToLower(heading)]
	if heading == Key {
		kind = names | lasts
	}
	if ids.Columns[column].Type.Kind == value.KindPrivate {
		return
	}
	for flag, columns := range map[idKind]*[]int{names: &ids.naming, counts: &ids.counting, lasts: &ids.lasting, dates: &ids.dating} {
		if kind&flag != 0 {
			*columns = append(*columns, column)
		}
	}
}

// texts returns a row's IDs in some columns, spelled alike. The key of a repeat's row is none, since it passes to other rows.
func texts(row []value.Value, columns []int) (all []string) {
	for _, i := range columns {
		text := strings.Trim(strings.TrimPrefix(strings.ToLower(Text(row[i])), "uuid:"), "{}")
		if text != "" && !strings.HasSuffix(text, "]") && !slices.Contains(all, text) {
			all = append(all, text)
		}
	}
	return all
}

// Text returns an ID as the key of a repeat has it.
func Text(v value.Value) string {
	if v.IsNull() {
		return ""
	}
	return string(v.AppendText(nil))
}

// share reports whether two rows have an ID in common. Either may be nil.
func share(a, b []value.Value, columns []int) bool {
	if a == nil || b == nil {
		return false
	}
	others := texts(b, columns)
	return slices.ContainsFunc(texts(a, columns), func(text string) bool { return slices.Contains(others, text) })
}

// differ reports whether two rows differ in what no edit changes.
func (ids *IDs) differ(was, is []value.Value) bool {
	return slices.ContainsFunc(ids.lasting, func(i int) bool {
		hasBoth := len(texts(was, []int{i})) > 0 && len(texts(is, []int{i})) > 0
		return hasBoth && !ids.Same(i, was[i], is[i])
	})
}

// numbering returns the columns that other rows know a submission by.
func (ids *IDs) numbering() []int {
	if ids.Prefix < 0 || ids.InKey(ids.Prefix) {
		return ids.KeyColumns
	}
	return append(slices.Clone(ids.KeyColumns), ids.Prefix)
}
