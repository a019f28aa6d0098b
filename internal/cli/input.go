package cli

import (
	"context"
	"io"
	"os"
)

// input returns standard input, to be read to its end. A read that waits for a keyboard or a pipe ends with ctx.
func (a *app) input(ctx context.Context) io.Reader {
	if file, ok := a.stdin.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file
		}
	}
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(w, a.stdin)
		w.CloseWithError(err)
	}()
	return r
}
