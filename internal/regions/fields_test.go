package regions

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
)

func TestEveryTagHasItsWays(t *testing.T) {
	found := 0
	for _, path := range must.Get(filepath.Glob("../data/history/*.go")) {
		for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), path, nil, 0))) {
			spec, _ := node.(*ast.ValueSpec)
			if spec == nil || len(spec.Values) != 1 {
				continue
			}
			if kind, _ := spec.Type.(*ast.Ident); kind == nil || kind.Name != "Tag" {
				continue
			}
			found++
			if _, known := fieldWays[history.Tag(must.Get(strconv.Atoi(spec.Values[0].(*ast.BasicLit).Value)))]; !known {
				t.Errorf("fieldWays doesn't say how history.%s goes up and down", spec.Names[0])
			}
		}
	}
	if found != len(fieldWays) {
		t.Errorf("package history declares %d tags, and fieldWays has %d", found, len(fieldWays))
	}
}

func TestAnUnknownFieldStaysInTheWholeAndMakesWorkWait(t *testing.T) {
	p := &passage{commit: &history.Commit{Fields: history.Fields{{Tag: 9999, Bytes: []byte("a secret")}}}}
	if down := must.Get(p.fieldsDown(t.Context())); len(down) > 0 {
		t.Errorf("%v went down", down)
	}
	if waits := must.Get(must.Get(p.fieldsUp(t.Context())).Waits()); len(waits) != 1 || waits[0].Table != "" {
		t.Errorf("it went up with %v", waits)
	}
}
