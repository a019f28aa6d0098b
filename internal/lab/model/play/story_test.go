package play

import (
	"testing"

	"tabletrail/internal/lab/long"
)

func TestAStoryReadsBack(t *testing.T) {
	for seed := range uint64(500) {
		for _, text := range []string{Invent(seed, Features()).String(), InventIntricate(seed, Features(), Intricacies()).String()} {
			story, err := Parse(text)
			if err != nil || story.String() != text {
				t.Fatalf("%s\nreads as\n%s\n%v", text, story, err)
			}
		}
	}
}

func TestSlipsAreRefused(t *testing.T) {
	for _, text := range []string{"ann", "ann jump", "dan sync", "ann pull: mine", "survey round"} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%q is taken for a story", text)
		}
	}
}

// Two values for one cell must clash, so a story that forbids it is sure to fail.
func TestAFailureShrinks(t *testing.T) {
	long.Only(t)
	story := parse("survey cascade; cy add site2; ann edit site1, add site2; ann sync; cy sync; bob sample site1, edit site1; bob pull: none; cy sync; end: ours")
	failure := Play(t.Context(), t.TempDir(), story, false).Failure
	if failure == nil || failure.Kind != needless {
		t.Fatalf("the failure is %v", failure)
	}
	const want = "survey; ann edit site1; ann sync; bob edit site1; bob pull: none"
	if got := Shrink(t.Context(), t.TempDir(), story, *failure).String(); got != want {
		t.Errorf("it shrinks to %s", got)
	}
}
