package check

import (
	"slices"
	"testing"
)

func TestChoicesAreThoseOfAPlainList(t *testing.T) {
	for expr, want := range map[string][]string{
		`sky IN ('dry', 'it''s wet')`:      {"dry", "it's wet"},
		`"Sky" in (-1, 2.5)`:               {"-1", "2.5"},
		`sky IS NULL OR sky IN ('dry')`:    {"dry"},
		`sky IS NULL OR other IN ('dry')`:  nil,
		`sky IN ('dry') OR other = 'rain'`: nil,
		`sky IN ('dry', other)`:            nil,
		`sky NOT IN ('dry')`:               nil,
		`other IN ('dry')`:                 nil,
		`sky IN ()`:                        nil,
	} {
		if got := Choices(expr, "sky"); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", expr, got, want)
		}
	}
}
