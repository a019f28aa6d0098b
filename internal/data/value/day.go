package value

import (
	"bytes"
	"fmt"
)

// KeepsDay returns an error if a text that a person wrote has become a DATE of another day. That happens to a time with
// an offset that is midnight in UTC. Coerce allows it, since stored histories depend on its answers.
func (t Type) KeepsDay(written []byte, stored Value) error {
	if t.Kind != KindDate || len(written) == 0 || bytes.HasPrefix(bytes.TrimSpace(written), stored.Bytes()) {
		return nil
	}
	return fmt.Errorf("%s does not fit DATE: it has a time of day", TextBytes(written))
}
