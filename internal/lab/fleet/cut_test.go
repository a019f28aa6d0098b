package fleet

import (
	"reflect"
	"testing"

	"tabletrail/internal/lab/judge"
)

func TestOnlyTheHistoryBeforeARunIsCut(t *testing.T) {
	after := func(parents ...string) judge.Commit { return judge.Commit{Parents: parents} }
	commits := map[string]judge.Commit{
		"import": {}, "old": after("import"), "waits": after("old"), "main": after("old"),
		"work": after("main"), "merge": after("main", "work"),
	}
	cutHistory(commits, []string{"main", "waits", "main", "gone"})
	want := map[string]judge.Commit{"waits": {}, "main": {}, "work": after("main"), "merge": after("main", "work")}
	if !reflect.DeepEqual(commits, want) {
		t.Errorf("the judge gets %v", commits)
	}
}
