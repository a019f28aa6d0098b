package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"

	"tabletrail"
)

// Start is Main for the program itself, which may have been started from a desktop: by Windows's Explorer in a window of its own.
func Start(args []string) int {
	collector.postpone()
	if program, err := os.Executable(); err == nil {
		tabletrail.RehearseWith(program, "rehearse")
	}
	cobra.MousetrapHelpText = "" // or it would only say that this is a command-line tool
	switch {
	case mousetrap.StartedByExplorer():
		return inOwnWindow(args, Main, os.Stdin, os.Stderr)
	case len(args) == 0 && startedByFinder():
		return Main(pageArgs())
	case len(args) == 0 && startedWithoutWindow():
		return Main(append(pageArgs(), "--idle", "24h")) // nobody can interrupt it
	}
	return Main(args)
}

// startedByFinder recognises a double click on macOS, for which Terminal runs the program by its whole path, in the home folder.
func startedByFinder() bool {
	home, _ := os.UserHomeDir()
	here, _ := os.Getwd()
	return runtime.GOOS == "darwin" && os.Getenv("TERM_PROGRAM") != "" && filepath.IsAbs(os.Args[0]) && here == home
}

// startedWithoutWindow recognises the file managers and launchers of other desktops: there is a screen, and no terminal.
func startedWithoutWindow() bool {
	hasScreen := os.Getenv("DISPLAY") != "" || os.Getenv("WAYLAND_DISPLAY") != ""
	return hasScreen && !isTerminal(os.Stdin) && !isTerminal(os.Stdout) && !isTerminal(os.Stderr)
}

// pageArgs open the page on the database that the program lies in, or else at home. A desktop starts it in a folder such as
// Downloads or Desktop, where no new survey belongs.
func pageArgs() []string {
	home, err := os.UserHomeDir()
	if _, missing := os.Stat(tabletrail.Folder); missing == nil || err != nil {
		return []string{"ui"}
	}
	return []string{"-C", home, "ui"}
}

// inOwnWindow opens the page after a double click, or for a folder that was dropped on the program. A shortcut may name
// any command. The window closes with the program, so it waits until what was printed has been read.
func inOwnWindow(args []string, run func([]string) int, keys io.Reader, screen io.Writer) int {
	page := true
	switch {
	case len(args) == 0:
		args = pageArgs()
	case len(args) == 1 && isFolder(args[0]):
		args = []string{"-C", args[0], "ui"}
	default:
		page = false
	}
	code := run(args)
	if !page || code != exitDone {
		fmt.Fprintln(screen, "Press Enter to close this window.")
		_, _ = bufio.NewReader(keys).ReadString('\n')
	}
	return code
}

// isFolder reports whether an argument is a folder's whole path, as Explorer gives it.
func isFolder(arg string) bool {
	info, err := os.Stat(arg)
	return err == nil && info.IsDir() && filepath.IsAbs(arg)
}
