package value

import (
	"bytes"
	"fmt"
)

// KeepsTime returns an error if a text that a person wrote has become a DATE of another day, or a span has become a
// TIMESTAMP. Both come of an offset from UTC. Coerce allows them, since stored histories depend on its answers.
func (t Type) KeepsTime(written []byte, stored Value) error {
	if t.Kind == KindTimestamp {
		return RefuseSpan(written)
	}
	if t.Kind != KindDate || len(written) == 0 || bytes.HasPrefix(bytes.TrimSpace(written), stored.Bytes()) {
		return nil
	}
	return fmt.Errorf("%s does not fit DATE: it has a time of day", TextBytes(written))
}
