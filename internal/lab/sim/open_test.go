package sim

import (
	"fmt"
	"strings"
	"testing"
)

// These seeds are expected to fail. Any change to the product may shift a seed's schedule, so one that passes needs
// another seed in its place, unless its bug is mended.
func TestSeedsOfOpenBugs(t *testing.T) {
	for _, open := range []struct {
		bug   string
		seed  uint64
		fault string
	}{
		{"B141", 930019748, "a rule, which holds nothing of species"},
		{"B141", 930019958, "a rule, which holds nothing of species"},
		{"B142", 930015474, "c ends at"},
		{"B144", 930000232, "a rule, which holds nothing of species"},
	} {
		t.Run(fmt.Sprint(open.bug, "-", open.seed), func(t *testing.T) {
			switch err := playAll(t, open.seed).Err; {
			case err == nil:
				t.Error("the seed no longer shows the bug")
			case !strings.Contains(err.Error(), open.fault):
				t.Errorf("it fails in another way: %v", err)
			}
		})
	}
}
