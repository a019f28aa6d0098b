// Package seq has the few functions on slices and sequences that the standard library lacks.
package seq

import (
	"iter"
	"slices"
)

// Map applies convert to each item. The result is never nil, so that its JSON is a list.
func Map[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

// MapOrNil is Map, but gives nil for nil.
func MapOrNil[From, To any](items []From, convert func(From) To) []To {
	if items == nil {
		return nil
	}
	return Map(items, convert)
}

// Failed returns a sequence that yields only an error.
func Failed[T any](err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none T
		yield(none, err)
	}
}

// Distinct returns some texts in their order, each once.
func Distinct(texts []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(texts, func(text string) bool {
		repeated := seen[text]
		seen[text] = true
		return repeated
	})
}

// Overlap reports whether two short lists have an item in common.
func Overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(item T) bool { return slices.Contains(b, item) })
}
