package table

import (
	"sync/atomic"

	"tabletrail/internal/storage/tree"
)

// A KeyMaker hands out the keys of one Series in turn.
type KeyMaker struct {
	series func() Series
	// later takes the place of series for hidden keys, once a table has had keys beyond it.
	later                atomic.Pointer[Series]
	hiddenKeys, integers atomic.Int64
}

// NewHiddenKey returns the encoded key for a new row of a table without a key. Rows keep the order in which they were added.
func (m *KeyMaker) NewHiddenKey() []byte {
	return m.hiddenSeries().AppendHiddenKey(nil, m.hiddenKeys.Add(1))
}

// StartHiddenKeysAfter has NewHiddenKey go on after the rows that a table has. A writer calls it before it adds any.
func (m *KeyMaker) StartHiddenKeysAfter(rows *tree.Cursor) error {
	s, err := m.hiddenSeries().After(rows)
	m.later.Store(&s)
	return err
}

func (m *KeyMaker) hiddenSeries() Series {
	if s := m.later.Load(); s != nil {
		return *s
	}
	return m.series()
}

// NewInteger makes up an integer key. It counts up from a random start, so its rows stay together and in
// order. The caller asks again if the key is taken.
func (m *KeyMaker) NewInteger() int64 { return m.series().Integer(m.integers.Add(1)) }
