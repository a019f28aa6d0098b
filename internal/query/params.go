package query

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"time"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
)

// Named is the argument for a parameter that is written :Name, @Name or $Name.
type Named struct {
	Name  string
	Value any
}

// arguments hands a call's arguments out to its statements: those with names to all, and the others in turn. A parameter
// such as $2 stands for the call's second argument.
type arguments struct {
	plain []any
	named []Named
	// taken counts the plain ones that have been handed out in turn, and highest is the last that was taken by its number.
	taken, highest int
}

func newArguments(args []any) *arguments {
	a := &arguments{}
	for _, arg := range args {
		if named, ok := arg.(Named); ok {
			a.named = append(a.named, named)
		} else {
			a.plain = append(a.plain, arg)
		}
	}
	return a
}

// take returns the values of a statement's parameters, and the edits that number them. After the last statement
// no argument may be left.
func (a *arguments) take(tokens []sqltext.Token, last bool) ([]value.Value, []sqltext.Edit, error) {
	names, edits := sqltext.NumberParams(tokens)
	values := make([]value.Value, len(names))
	for n, name := range names {
		label := cmp.Or(name, fmt.Sprint("?", n+1))
		arg, ok := a.next(name)
		if !ok {
			return nil, nil, fmt.Errorf("there is no value for parameter %s", label)
		}
		var err error
		if values[n], err = ValueOf(arg); err != nil {
			return nil, nil, fmt.Errorf("parameter %s: %w", label, err)
		}
	}
	if a.taken > 0 && a.highest > 0 {
		return nil, nil, errors.New("parameters such as $1 can't be mixed with others that take their arguments in turn")
	}
	if left := len(a.plain) - max(a.taken, a.highest); last && left > 0 {
		return nil, nil, fmt.Errorf("there are %d more arguments than parameters", left)
	}
	return values, edits, nil
}

// next returns the argument for a parameter, whose name has its sign or is empty.
func (a *arguments) next(name string) (arg any, ok bool) {
	bare := name[min(1, len(name)):]
	if i := slices.IndexFunc(a.named, func(x Named) bool { return name != "" && x.Name == bare }); i >= 0 {
		return a.named[i].Value, true
	}
	number, err := strconv.Atoi(bare)
	if err != nil {
		a.taken++
		number = a.taken
	} else {
		a.highest = max(a.highest, number)
	}
	if number < 1 || number > len(a.plain) {
		return nil, false
	}
	return a.plain[number-1], true
}

// ValueOf converts nil, a value.Value, a number, a bool, a string, a []byte or a time.Time, or a pointer to one.
func ValueOf(arg any) (value.Value, error) {
	switch arg := arg.(type) {
	case nil:
		return value.Value{}, nil
	case value.Value:
		return arg, nil
	case time.Time:
		return value.Type{Kind: value.KindTimestamp}.Coerce(value.Text(arg.UTC().Format(time.RFC3339Nano)))
	}
	switch v := reflect.ValueOf(arg); {
	case (v.Kind() == reflect.Pointer || v.Type() == reflect.TypeFor[[]byte]()) && v.IsNil():
		return value.Value{}, nil
	case v.Kind() == reflect.Pointer:
		return ValueOf(v.Elem().Interface())
	default:
		return valueByKind(v)
	}
}

// valueByKind converts by the underlying type, so that a named string or number is taken too.
func valueByKind(v reflect.Value) (value.Value, error) {
	switch {
	case v.Kind() == reflect.String:
		return value.Text(v.String()), nil
	case v.Kind() == reflect.Bool && v.Bool():
		return value.Int(1), nil
	case v.Kind() == reflect.Bool:
		return value.Int(0), nil
	case v.CanInt():
		return value.Int(v.Int()), nil
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return value.Int(int64(v.Uint())), nil
	case v.CanFloat() && !math.IsNaN(v.Float()):
		return value.Real(v.Float()), nil
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return value.Blob(v.Bytes()), nil
	default:
		return value.Value{}, fmt.Errorf("SQL has no value for the %s %.40v", v.Type(), fmt.Sprint(v.Interface()))
	}
}
