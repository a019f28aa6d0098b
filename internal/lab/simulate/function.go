package simulate

import (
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

// takeOut replaces the functions that hold a rule, in the module at root.
func (o overlay) takeOut(root string, r rule) error {
	for _, f := range r.functions {
		if err := o.replace(root, f); err != nil {
			return err
		}
	}
	return nil
}

// replace gives a function its other body. The old one stays behind it, never run, so that the file's imports are still used.
func (o overlay) replace(root string, f function) error {
	paths, err := filepath.Glob(filepath.Join(root, f.folder, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		text, err := o.read(path)
		if err != nil {
			return err
		}
		at, err := bodyOffset(text, f.name)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if at > 0 {
			o[path] = text[:at] + "\n{\n" + f.replacement() + "\n}\n" + text[at:]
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

// bodyOffset returns where the named function's first statement may start, or 0 if the source doesn't declare it.
func bodyOffset(source, name string) (int, error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "", source, parser.SkipObjectResolution)
	if err != nil {
		return 0, err
	}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && f.Body != nil && fullName(f) == name {
			return positions.Position(f.Body.Lbrace).Offset + 1, nil
		}
	}
	return 0, nil
}

func fullName(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return f.Name.Name
	}
	return strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + f.Name.Name
}
