package simulate

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"strings"
)

// A function is one of the product's, and a body to take the place of its own.
type function struct {
	// name is that of a function of the package in folder, or TYPE.METHOD.
	folder, name string
	body         string
	// goesOn says that its own body is still run, after this one.
	goesOn bool
}

// withoutVariable names the rule that a program with switches runs without. The switches exist only in an overlay.
const withoutVariable = "TABLETRAIL_WITHOUT"

// chooserSource is the file that each package with switches gains.
const chooserSource = `package %s

import (
	"cmp"
	"os"
)

var ruleTakenOut = cmp.Or(os.Getenv(%q), %q)
`

// addSwitches lets a program run without any one of these rules, in the module at root. That is the one named by
// withoutVariable, or else by preset.
func (o overlay) addSwitches(root string, rules []rule, preset string) (stale error) {
	for _, r := range rules {
		for _, f := range r.functions {
			if err := o.addSwitch(root, r.name, f, preset); err != nil {
				stale = errors.Join(stale, fmt.Errorf("rule %s is stale: %w. %s", r.name, err, staleRemedy))
			}
		}
	}
	return stale
}

const staleRemedy = "Name the function that holds the rule now, with a body that fits it, in internal/lab/simulate"

// addSwitch puts a function's other body ahead of its own. The compiler names the rule for any error in that body.
func (o overlay) addSwitch(root, rule string, f function, preset string) error {
	folder, err := filepath.Abs(filepath.Join(root, f.folder))
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(folder, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		text, err := o.read(path)
		if err != nil {
			return err
		}
		pkg, at, err := findBody(path, text, f.name)
		if err != nil {
			return err
		}
		if at.IsValid() {
			o[path] = fmt.Sprintf("%s if ruleTakenOut == %q {\n//line rule-%[2]s:1\n%[3]s\n}\n//line %[4]s:%[5]d\n%[6]s",
				text[:at.Offset], rule, f.replacement(), path, at.Line, text[at.Offset:])
			o[filepath.Join(folder, "rule_taken_out.go")] = fmt.Sprintf(chooserSource, pkg, withoutVariable, preset)
			return nil
		}
	}
	return fmt.Errorf("%s has no function %s", f.folder, f.name)
}

// replacement returns the body, ending in a return.
func (f function) replacement() string {
	if f.goesOn || strings.Contains(f.body, "return") {
		return f.body
	}
	return f.body + "\nreturn"
}

// read returns a file's text, with the changes made so far.
func (o overlay) read(path string) (string, error) {
	if text, ok := o[path]; ok {
		return text, nil
	}
	text, err := os.ReadFile(path)
	return strings.ReplaceAll(string(text), "\r\n", "\n"), err
}

// findBody returns a file's package, and where the named function's first statement may start. That position is not
// valid if the file doesn't declare it.
func findBody(path, source, name string) (pkg string, at token.Position, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, parser.SkipObjectResolution)
	if err != nil {
		return "", at, err
	}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && f.Body != nil && fullName(f) == name {
			return file.Name.Name, positions.Position(f.Body.Lbrace + 1), nil
		}
	}
	return "", at, nil
}

func fullName(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return f.Name.Name
	}
	return strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + f.Name.Name
}
