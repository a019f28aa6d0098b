package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) linkCommand() *cobra.Command {
	o := tabletrail.LinkOptions{Spell: asFlag}
	var points exportFlags
	var remove bool
	var copyTo string
	cmd := &cobra.Command{
		Use:   "link [FILE]",
		Short: "Keep a GeoPackage or SQLite file up to date, and take its edits in",
		Long: `Make a .gpkg or .sqlite file that shows the last commit, for QGIS, R, pandas or a dashboard. commit and sync take
its edits in, and refresh it in place. A file that is locked or missing is passed over, and catches up later.
A copy of the file can go anywhere, and import --all takes its edits in on any laptop.

Without a FILE, it lists the linked files. With one that is linked already, it refreshes that.

A program may write what it read before a refresh. So an edit of a value that a refresh has replaced is
a conflict row. --reloaded ends that: give it when every program has been closed, or will read the file again.`,
		Example: `  tabletrail link survey.gpkg
  tabletrail link gila.gpkg --only "sites WHERE watershed = 'Gila'" --without owners
  tabletrail link survey.gpkg --copy for-ben.gpkg
  tabletrail link --remove survey.gpkg`,
		Args: cobra.MaximumNArgs(1),
		PreRunE: func(cmd *cobra.Command, args []string) error {
			err := points.readPoints()
			o.Points = points.Points
			shapes := len(o.Only)+len(o.With)+len(o.Without)+len(o.Points) > 0 || o.Discard || o.Reloaded
			handles := remove || copyTo != ""
			return cmp.Or(err, usageIf(len(args) == 0 && (shapes || handles), "name the file"),
				usageIf(shapes && handles || remove && copyTo != "", "--remove and --copy go with no other flag"))
		},
		RunE: a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
			switch {
			case len(args) == 0:
				return a.listLinks(ctx, db)
			case remove:
				return a.unlink(ctx, db, args[0])
			case copyTo != "":
				return a.copyLink(ctx, db, args[0], copyTo)
			}
			return a.link(ctx, db, args[0], o)
		}),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&o.Only, "only", nil, "hold only these `rows`, with their descendants and parents: \"TABLE WHERE CONDITION\"")
	flags.StringArrayVar(&o.With, "with", nil, "beside --only, hold all the rows of this `table`")
	flags.StringArrayVar(&o.Without, "without", nil, "leave this `table` out")
	flags.StringArrayVar(&points.points, "point", nil, "in a .gpkg file, make points of these `columns`, as export does")
	flags.BoolVar(&remove, "remove", false, "end the link, and leave the file as it is")
	flags.StringVar(&copyTo, "copy", "", "write a copy to this `file`, which is safe while a program has the linked one open")
	flags.BoolVar(&o.Discard, "discard", false, "drop the file's edits that have not been committed")
	flags.BoolVar(&o.Reloaded, "reloaded", false, "no program still holds rows that it has read from the file")
	return cmd
}

func (a *app) link(ctx context.Context, db *tabletrail.DB, path string, o tabletrail.LinkOptions) error {
	link, err := db.Link(ctx, path, o)
	if err != nil {
		return err
	}
	a.tellLink(link)
	return a.report(link, "linked %s, at %s", path, link.Commit.Short())
}

func (a *app) unlink(ctx context.Context, db *tabletrail.DB, path string) error {
	link, err := db.Unlink(ctx, path)
	if err != nil {
		return err
	}
	if isEdited(link) || link.Waiting > 0 {
		a.tell("note: it has edits that were not taken in, which 'tabletrail import --all %s' still does", path)
	}
	return a.report(link, "%s is no longer linked", path)
}

func (a *app) copyLink(ctx context.Context, db *tabletrail.DB, path, to string) error {
	if err := db.CopyLink(ctx, path, to); err != nil {
		return err
	}
	return a.report(map[string]string{"path": to}, "copied %s to %s", path, to)
}

func (a *app) listLinks(ctx context.Context, db *tabletrail.DB) error {
	a.onlyReads = true
	links, err := db.Links(ctx)
	if err != nil {
		return err
	}
	return a.report(map[string]any{"links": links}, "%s", cmp.Or(strings.Join(linkLines(links), "\n"), "no file is linked"))
}

func linkLines(links []tabletrail.Link) (lines []string) {
	for _, link := range links {
		standing := "up to date"
		switch {
		case link.Problem != "":
			standing = "passed over"
		case isEdited(link):
			standing = "edited: " + link.Edits.String()
		case !link.UpToDate:
			standing = "behind, at " + link.Commit.Short()
		}
		lines = append(lines, oneLine(fmt.Sprintf("the linked file %s is %s", link.Path, standing)))
		for _, line := range link.Lines() {
			lines = append(lines, "  "+oneLine(line))
		}
	}
	return lines
}

func (a *app) tellLink(link tabletrail.Link) { a.tellAll(link.Lines()) }

func isEdited(link tabletrail.Link) bool { return link.Edits != tabletrail.RowCounts{} }
