// Command tabletrail is a versioned table database that people edit offline and share through a plain bucket.
package main

import (
	"os"

	"tabletrail/internal/cli"
	_ "tabletrail/internal/cli/early"
)

func main() { os.Exit(cli.Start(os.Args[1:])) }
