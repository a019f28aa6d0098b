package bucket

import "context"

// A Trace is how a back end tells Retry what one attempt is doing, so that a
// stalled transfer can be told from a slow one. A nil Trace ignores everything.
type Trace struct {
	link   *link
	detour int
	state  attemptState // guarded by link.mu
}

type traceKey struct{}

// TraceOf returns the Trace of the attempt that ctx belongs to, or nil.
func TraceOf(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}

// Detour says how many addresses to skip, for a back end that has several. It
// is above zero when earlier attempts at this call hung or kept failing.
func (t *Trace) Detour() int {
	if t == nil {
		return 0
	}
	return t.detour
}

// Pause stops the watch until resume is called. It is for work before the request
// is sent, such as a credential helper that waits for the user.
func (t *Trace) Pause() (resume func()) {
	if t == nil {
		return func() {}
	}
	t.link.pause(t, true)
	return func() { t.link.pause(t, false) }
}

// Dialing reports that the attempt needs a new connection.
func (t *Trace) Dialing() {
	if t != nil {
		t.link.dialing(t)
	}
}

// Opening reports the start or the end of a step that is slow on a poor link even though it works: looking up the
// host's name, or the handshake after it has taken the connection.
func (t *Trace) Opening(begun bool) {
	if t != nil {
		t.link.opening(t, begun)
	}
}

// Connected reports that the attempt has its connection.
func (t *Trace) Connected() {
	if t != nil {
		t.link.connected(t)
	}
}

// Sent reports that the connection took more of the request's body.
func (t *Trace) Sent() {
	if t != nil {
		t.link.sent(t)
	}
}

// Received reports n more bytes of the answer.
func (t *Trace) Received(n int) {
	if t != nil {
		t.link.received(t, n)
	}
}
