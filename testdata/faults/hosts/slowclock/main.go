// Slowclock is tabletrail on a laptop whose clock, and so that of any drive in it, is an hour slow.
package main

import (
	"os"
	"time"

	"tabletrail/internal/cli"
	"tabletrail/internal/remote/dial"
)

func main() {
	dial.FolderClock = func(string) time.Time { return time.Now().Add(-time.Hour) }
	os.Exit(cli.Start(os.Args[1:]))
}
