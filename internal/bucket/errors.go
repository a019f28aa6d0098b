package bucket

import "errors"

// Test for these with errors.Is: back ends wrap them with the name and cause.
var (
	// ErrNotFound means that the host has no such file.
	ErrNotFound = errors.New("no such file on the host")
	// ErrNotModified means that the file still has the version in IfNot.
	ErrNotModified = errors.New("not modified")
	// ErrConflict means that this attempt at a Swap was not applied, because its
	// condition was false or a rival overlapped it. It says nothing about
	// earlier attempts, one of which may be the very reason.
	ErrConflict = errors.New("the file has changed on the host")
	// ErrThrottled means that the host turned the request away, unapplied, and
	// wants fewer of them.
	ErrThrottled = errors.New("the host asks for fewer requests")
	// ErrNotSent means that the request certainly never left this machine.
	ErrNotSent = errors.New("can't connect to the host")
	// ErrStalled means that an attempt was abandoned because the host fell silent.
	// It may have been applied, or be still on its way.
	ErrStalled = errors.New("no answer from the host")
	// ErrUnreachable means that retries were given up.
	ErrUnreachable = errors.New("host unreachable")
	// ErrDenied is a refusal that repeating won't change, such as a wrong key or
	// a missing permission, which the wrapping error names. Nothing was applied.
	ErrDenied = errors.New("refused by the host")
	// ErrTooLarge means that a file or listing is over its limit.
	ErrTooLarge = errors.New("too large")
	// ErrInvalid means that the call's own arguments were wrong.
	ErrInvalid = errors.New("invalid request")
	// ErrUnsafeHost is what Probe returns for a host whose swap can't be trusted.
	ErrUnsafeHost = errors.New("the host doesn't keep to the condition of a write, so it could lose commits")
)

// A lateRefusal is that of a write of which another attempt may have been applied.
type lateRefusal struct{ error }

func (e lateRefusal) Unwrap() error { return e.error }

// NotApplied reports whether an error from Swap or Put proves that the call changed
// nothing on the host and never will.
func NotApplied(err error) bool {
	if errors.As(err, &lateRefusal{}) {
		return false
	}
	return isAny(err, ErrConflict, ErrThrottled, ErrNotSent, ErrDenied, ErrTooLarge, ErrInvalid)
}

func isAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
