package cli

import (
	"context"
	"errors"
	"io"
	"testing"
)

func TestAnInterruptEndsTheWaitForInput(t *testing.T) {
	keyboard, keys := io.Pipe()
	defer keys.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		_, _ = io.WriteString(keys, "DELETE FROM counts")
		interrupt()
	}()
	if text, err := io.ReadAll((&app{stdin: keyboard}).input(ctx)); !errors.Is(err, context.Canceled) {
		t.Errorf("%q was taken for the whole input: %v", text, err)
	}
}
