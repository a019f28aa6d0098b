package format

import (
	"errors"
	"fmt"
)

// ErrDamaged means that a file which the manifest names is spoilt or missing.
var ErrDamaged = errors.New("the host is damaged")

// hostDamage marks an error as ErrDamaged, and keeps its words.
type hostDamage struct{ error }

func (d hostDamage) Unwrap() []error { return []error{d.error, ErrDamaged} }

// Damagef is fmt.Errorf for an error that also wraps ErrDamaged.
func Damagef(format string, args ...any) error { return hostDamage{fmt.Errorf(format, args...)} }
