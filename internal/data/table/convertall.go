package table

import (
	"runtime"
	"sync"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/storage/tree"
)

const (
	convertBytes = 128 << 10 // of rows in one batch
	// mostConverters is as many as one reader of rows can keep busy.
	mostConverters = 8
)

// A rowList holds keys and cells end to end.
type rowList struct {
	data []byte
	ends [][2]int
}

func (l *rowList) reset() {
	l.data = l.data[:0]
	l.ends = l.ends[:0]
}

func (l *rowList) add(key, cells []byte) {
	l.data = append(append(l.data, key...), cells...)
	l.ends = append(l.ends, [2]int{len(l.data) - len(cells), len(l.data)})
}

func (l *rowList) each(yield func(key, cells []byte) bool) {
	at := 0
	for _, end := range l.ends {
		if !yield(l.data[at:end[0]], l.data[end[0]:end[1]]) {
			return
		}
		at = end[1]
	}
}

// A conversion is a batch of rows that is converted on a goroutine of its own.
type conversion struct {
	in, out rowList
	err     error // of the row after the last in out
	done    sync.WaitGroup
}

func (b *conversion) run(like *Converter) {
	c := &Converter{From: like.From, To: like.To, Sources: like.Sources, Lenient: like.Lenient, Fit: like.Fit, Late: like.Late, row: like.From.NewRow()}
	b.out.reset()
	for key, cells := range b.in.each {
		if key, cells, b.err = c.Row(key, cells); b.err != nil {
			return
		}
		b.out.add(key, cells)
	}
}

// all yields the converted rows in their old order, working on all cores. An error is that of the first row to fail.
func (c *Converter) all(rows tree.Tree, task *progress.Task) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		var queue []*conversion
		cursor := rows.Cursor()
		spare := &conversion{}
		more := cursor.Seek(nil)
		for more || len(queue) > 0 {
			for more && len(queue) <= min(runtime.GOMAXPROCS(0), mostConverters) {
				more = spare.start(c, cursor)
				queue = append(queue, spare)
				spare = &conversion{}
			}
			if !queue[0].deliver(task, yield) {
				return
			}
			spare = queue[0]
			queue = queue[1:]
		}
		if cursor.Err() != nil {
			yield(tree.Edit{}, cursor.Err())
		}
	}
}

// start takes a batch of rows from a cursor that is on one, and converts them in the background. It reports whether
// any are left.
func (b *conversion) start(c *Converter, cursor *tree.Cursor) (more bool) {
	b.in.reset()
	for more = true; more && len(b.in.data) < convertBytes; more = cursor.Next() {
		b.in.add(cursor.Key(), cursor.Value())
	}
	b.done.Go(func() { b.run(c) })
	return more
}

// deliver waits for the batch and yields its rows. It reports whether to go on.
func (b *conversion) deliver(task *progress.Task, yield func(tree.Edit, error) bool) bool {
	b.done.Wait()
	task.Add(int64(len(b.in.ends)))
	for key, cells := range b.out.each {
		if !yield(tree.Edit{Key: key, Value: cells}, nil) {
			return false
		}
	}
	if b.err != nil {
		yield(tree.Edit{}, b.err)
	}
	return b.err == nil
}
