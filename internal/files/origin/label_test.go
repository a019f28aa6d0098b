package origin

import (
	"math/big"
	"regexp"
	"testing"
)

func TestALabelReadsBackAndShowsDamage(t *testing.T) {
	whole := Version{Commit: "0123456789", Table: "abcd", Export: "ef0123"}
	part := Version{Commit: "fedcba9876", Table: "0000", Export: "000000", Rows: "a1b2c3", Shown: big.NewInt(0x105), Count: 70_000}
	for version, places := range map[*Version][]Place{&whole: {{}, {Row: 15}, {Row: 16}, {Row: 1 << 40}}, &part: {{}, {Row: 300, Before: 17, After: 1}}} {
		for _, place := range places {
			label := NewLabeller(*version).Append(nil, place)
			if !regexp.MustCompile(`^[b-df-hj-np-z]+$`).Match(label) {
				t.Errorf("%s has more than consonants", label)
			}
			l, err := ReadLabel(label)
			if err != nil {
				t.Fatalf("%s: %v", label, err)
			}
			if got, _ := l.Read(label); got != place || string(l.Append(nil, got)) != string(label) {
				t.Errorf("%s reads as %+v of %+v", label, got, l.Version)
			}
			for i := range label {
				for _, damaged := range []string{string(label[:i]), string(label[:i]) + string(label[i]+1) + string(label[i+1:])} {
					if _, err := ReadLabel([]byte(damaged)); err == nil {
						t.Errorf("%s is taken for a label", damaged)
					}
				}
			}
		}
	}
}
