package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) filesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Show, fetch or drop the photos and other files of FILE cells",
		Long: `Show which files of FILE cells are on this laptop, on the host, and not yet sent. It needs no network.
A colleague's file is fetched when it is opened, and kept in a cache, whose size is the setting files.cache.
A file that has not reached the survey's home is never dropped.`,
		Example: `  tabletrail sql "UPDATE visits SET photo = attach('weir.jpg') WHERE id = 17"
  tabletrail files
  tabletrail files fetch visits --where "site = 'weir'"
  tabletrail sql "SELECT writefile('17.jpg', photo) FROM visits WHERE id = 17"`,
		Args: cobra.NoArgs,
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, _ []string) error {
			found, err := db.Files(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return a.report(found, "")
			}
			return a.page().files(found)
		}),
	}
	cmd.AddCommand(
		a.onFiles("list", "List the files of a table, or of all, and say where each is", a.listFiles),
		a.onFiles("fetch", "Fetch the files of a table, or of all, for use offline", a.fetchFiles),
		a.onFiles("drop", "Free the space of cached files: those of a table, or all", a.dropFiles),
	)
	return cmd
}

// onFiles returns a command that takes a selection of files.
func (a *app) onFiles(name, short string, run func(context.Context, *tabletrail.DB, tabletrail.FileSelection) error) *cobra.Command {
	var selection tabletrail.FileSelection
	cmd := &cobra.Command{
		Use:     name + " [TABLE] [--where CONDITION]",
		Short:   short,
		Example: fmt.Sprintf("  tabletrail files %s\n  tabletrail files %[1]s visits --where \"site = 'weir' AND day >= '2026-05-01'\"", name),
		Args:    cobra.MaximumNArgs(1),
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			selection.Table = argOr(args, 0, "")
			if err := usageIf(selection.Where != "" && selection.Table == "", "--where needs a table"); err != nil {
				return err
			}
			return run(ctx, db, selection)
		}),
	}
	cmd.Flags().StringVar(&selection.Where, "where", "", "only the rows that meet this `condition`, in SQL")
	cmd.Flags().StringVar(&selection.At, "at", "", "read this `revision` or date, not the working set")
	return cmd
}

func countFiles(n tabletrail.FileCount) string {
	return fmt.Sprintf("%s (%s)", plural(n.Files, "file"), megabytes(n.Bytes))
}

func (p page) files(found *tabletrail.Files) error {
	const mostNamed = 20
	p.line("not yet sent: %s", countFiles(found.Unsent))
	for _, f := range found.FirstUnsent[:min(len(found.FirstUnsent), mostNamed)] {
		p.line("  %s", fileLine(f))
	}
	if found.Unsent.Files > mostNamed {
		p.line("  and %d more", found.Unsent.Files-mostNamed)
	}
	p.line("here, and never dropped: %s", countFiles(found.Held))
	p.line("here, in a cache of %d MB: %s", found.CacheLimit/1e6, countFiles(found.Cached))
	for _, name := range slices.Sorted(maps.Keys(found.OnHost)) {
		p.line("on %s, as last fetched: %s", name, countFiles(found.OnHost[name]))
	}
	if found.Lost > 0 {
		p.line("lost by the survey's home, and not yet sent again: %s", plural(found.Lost, "file"))
	}
	return p.Flush()
}

func fileLine(f tabletrail.File) string {
	return fmt.Sprintf("%.12s %10s  %s", f.SHA256, megabytes(f.Size), oneLine(f.Name))
}

func (a *app) listFiles(ctx context.Context, db *tabletrail.DB, selection tabletrail.FileSelection) error {
	p := a.page()
	if !a.json {
		err := db.ListFiles(ctx, selection, func(f tabletrail.FileStanding) error {
			p.line("%-14s %s", standingOf(f), fileLine(f.File))
			return nil
		})
		return errors.Join(err, p.Flush())
	}
	out := &prefixed{p, `{"files":[`}
	err := db.ListFiles(ctx, selection, func(f tabletrail.FileStanding) error {
		text, err := json.Marshal(f)
		if err == nil {
			_, err = out.Write(text)
		}
		out.prefix = ","
		return err
	})
	if err != nil {
		return err
	}
	out.prefix = strings.TrimPrefix(out.prefix, ",")
	_, err = out.Write([]byte("]}\n"))
	return errors.Join(err, p.Flush())
}

func standingOf(f tabletrail.FileStanding) string {
	switch {
	case f.Erased:
		return "erased"
	case f.Here && f.OnHost:
		return "here, on host"
	case f.Here && f.Lost:
		return "here, lost"
	case f.Lost:
		return "lost"
	case f.Here:
		return "here, not sent"
	case f.OnHost:
		return "on host"
	default:
		return "not sent"
	}
}

func (a *app) fetchFiles(ctx context.Context, db *tabletrail.DB, selection tabletrail.FileSelection) error {
	done, err := db.FetchFiles(ctx, selection)
	if err != nil && (done.Failed.Files == 0 || a.json) {
		return err
	}
	line := fmt.Sprintf("fetched %s; here already: %d", countFiles(done.Fetched), done.Here.Files)
	if done.NotSent.Files > 0 {
		line += fmt.Sprintf("\nnot sent yet, and still on the laptop of whoever attached them: %s", countFiles(done.NotSent))
	}
	if done.Failed.Files > 0 {
		line += fmt.Sprintf("\ncould not be fetched: %s", countFiles(done.Failed))
	}
	return errors.Join(a.report(done, "%s", line), err)
}

func (a *app) dropFiles(ctx context.Context, db *tabletrail.DB, selection tabletrail.FileSelection) error {
	dropped, err := db.DropFiles(ctx, selection)
	if err != nil {
		return err
	}
	return a.report(map[string]any{"dropped": dropped}, "dropped %s from the cache", countFiles(dropped))
}
