package tree

import (
	"bytes"
	"cmp"
	"iter"
)

// Common yields the changes of a to keys that b changes too.
func Common(a, b Changes) Changes {
	return func(yield func(Change, error) bool) {
		next, stop := iter.Pull2(b)
		defer stop()
		other, otherErr, more := next()
		for change, err := range a {
			for more && cmp.Or(err, otherErr) == nil && bytes.Compare(other.Key, change.Key) < 0 {
				other, otherErr, more = next()
			}
			err = cmp.Or(err, otherErr)
			if (err != nil || more && bytes.Equal(other.Key, change.Key)) && !yield(change, err) {
				return
			}
		}
	}
}
