package judge

import (
	"slices"
	"testing"
)

func TestASplitLandsOnlyWithTheMergeThatFirstHasIt(t *testing.T) {
	g := NewGraph(&Record{Commits: map[string]Commit{
		"a": {},
		"b": {Parents: []string{"a"}},
		"c": {Parents: []string{"a"}, Message: firstOfSplit + "1 row"},
		"d": {Parents: []string{"b", "c"}},
		"e": {Parents: []string{"c"}, Message: firstOfSplit + "1 row"},
		"f": {Parents: []string{"d", "e"}},
	}})
	if !slices.Equal(g.onto["c"], []string{"b"}) || !slices.Equal(g.onto["e"], []string{"d"}) {
		t.Errorf("the splits landed on %v", g.onto)
	}
}
