package main

import "testing"

func TestEveryPatchStillApplies(t *testing.T) {
	for _, r := range rules {
		if err := (overlay{}).add("../../internal", r.patches); err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
	}
}
