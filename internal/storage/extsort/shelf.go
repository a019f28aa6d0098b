package extsort

import "tabletrail/internal/storage/tree"

// A Shelf keeps runs of entries that are sorted already: in memory while there is room, and then in a temporary file.
type Shelf struct{ spill spill }

// NewShelf returns one with room for so many bytes. The caller must Close it.
func NewShelf(tempDir string, room int) *Shelf { return &Shelf{spill{dir: tempDir, room: room}} }

// Put stores a run, and returns its reader.
func (s *Shelf) Put(entries tree.Edits) (*RunReader, error) {
	r := &run{}
	err := r.write(&s.spill, entries)
	return r.reader(&s.spill), err
}

// Close removes the file.
func (s *Shelf) Close() error { return s.spill.close() }

// A RunReader is the Stream of one run.
type RunReader struct {
	spill  *spill
	blocks []block
	// unread is the rest of the block that is being read.
	unread, buffer []byte
	key, value     []byte
}

func (r *run) reader(from *spill) *RunReader { return &RunReader{spill: from, blocks: r.blocks} }

// Next implements Stream.
func (r *RunReader) Next() (key []byte, ok bool, err error) {
	for len(r.unread) == 0 {
		if len(r.blocks) == 0 {
			return nil, false, nil
		}
		if r.unread, err = r.spill.get(&r.blocks[0], &r.buffer); err != nil {
			return nil, false, err
		}
		r.blocks = r.blocks[1:]
	}
	shared, length, size, from := tree.EntryHead(r.unread, 0)
	end := from + length + size
	r.key = append(r.key[:shared], r.unread[from:from+length]...)
	r.value = r.unread[from+length : end : end]
	r.unread = r.unread[end:]
	return r.key[:len(r.key):len(r.key)], true, nil
}

// Value returns that of the key which Next returned, and lasts as long.
func (r *RunReader) Value() []byte { return r.value }
