package remote

// A task is a call that runs on another goroutine.
type task[T any] struct {
	done   chan struct{}
	result T
	err    error
}

func start[T any](do func() (T, error)) *task[T] {
	t := &task[T]{done: make(chan struct{})}
	go func() {
		defer close(t.done)
		t.result, t.err = do()
	}()
	return t
}

func (t *task[T]) wait() (T, error) {
	<-t.done
	return t.result, t.err
}

// ended returns a channel that is closed when the task ends. For a nil task it never is.
func (t *task[T]) ended() <-chan struct{} {
	if t == nil {
		return nil
	}
	return t.done
}

// running reports whether the task has been started and has not ended.
func (t *task[T]) running() bool {
	select {
	case <-t.ended():
		return false
	default:
		return t != nil
	}
}

// join waits for the task, if there is one, and drops its result.
func (t *task[T]) join() {
	if t != nil {
		<-t.done
	}
}
