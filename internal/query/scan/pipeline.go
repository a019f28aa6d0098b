package scan

import (
	"context"
	"runtime"
	"sync"
)

// A pipeline works on numbered pieces on all cores, and hands over what they yield in order.
type pipeline[T any] struct {
	pieces  chan chan yielded[T]
	piece   chan yielded[T]
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

type yielded[T any] struct {
	item T
	err  error
}

// startPipeline calls work for each piece. Its yield waits while the reader is behind, and fails once that has gone.
func startPipeline[T any](ctx context.Context, pieces int, work func(n int, yield func(T) error) error) *pipeline[T] {
	p := &pipeline[T]{pieces: make(chan chan yielded[T], runtime.GOMAXPROCS(0))}
	p.ctx, p.cancel = context.WithCancel(ctx)
	p.running.Go(func() {
		defer close(p.pieces)
		for n := range pieces {
			piece := make(chan yielded[T], 1)
			p.running.Go(func() {
				defer close(piece)
				if err := work(n, func(item T) error { return send(p.ctx, piece, yielded[T]{item: item}) }); err != nil {
					_ = send(p.ctx, piece, yielded[T]{err: err}) // fails only if nobody is listening
				}
			})
			if send(p.ctx, p.pieces, piece) != nil {
				return
			}
		}
	})
	return p
}

func send[T any](ctx context.Context, to chan<- T, v T) error {
	select {
	case to <- v:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// next returns the next item, if there is one.
func (p *pipeline[T]) next() (item T, ok bool, err error) {
	for p.ctx.Err() == nil {
		if p.piece == nil {
			if p.piece = <-p.pieces; p.piece == nil {
				break
			}
		}
		if y, open := <-p.piece; open {
			return y.item, y.err == nil, y.err
		}
		p.piece = nil
	}
	return item, false, p.ctx.Err()
}

func (p *pipeline[T]) stop() {
	p.cancel()
	p.running.Wait()
}
