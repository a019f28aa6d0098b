package main

import (
	"slices"
	"testing"
)

func TestEveryPatchStillApplies(t *testing.T) {
	for _, r := range slices.Concat(rules, plainRules) {
		if err := (overlay{}).add("../../internal", r.patches); err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
	}
}
