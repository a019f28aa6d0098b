package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

func (a *app) describeCommand() *cobra.Command {
	var unit string
	var label, hide []string
	var unset bool
	cmd := &cobra.Command{
		Use:   "describe [TABLE[.COLUMN] [TEXT]] [--unit UNIT] [--label COLUMNS] [--hide COLUMNS] [--unset]",
		Short: "Show or set what people are told of tables and columns",
		Long: `Show or set the descriptions of tables and columns. The page, workbooks and GeoPackages use them.
They follow renames, and are committed and synced like rules. What you don't give stays as it is.`,
		Example: `  tabletrail describe captures.wgt "Body mass" --unit g
  tabletrail describe visits --label plot,day --hide id
  tabletrail describe captures`,
		Args: cobra.MaximumNArgs(2),
	}
	cmd.RunE = a.inDB(func(ctx context.Context, db *tabletrail.DB, args []string) error {
		given := cmd.Flags().Changed
		d := tabletrail.Description{Text: onlyIf(len(args) == 2, argOr(args, 1, "")), Unit: onlyIf(given("unit"), unit),
			Label: onlyIf(given("label"), label), Hide: onlyIf(given("hide"), hide)}
		changes := d != tabletrail.Description{}
		if (changes || unset) && len(args) == 0 || changes && unset {
			return usageError{errors.New("name a table or a column, and give either what to say of it, or --unset")}
		}
		state, err := db.State()
		if err != nil {
			return err
		}
		name, column := state.Working().SplitName(argOr(args, 0, ""))
		if unset {
			isTable := column == ""
			d = tabletrail.Description{Text: new(""), Unit: onlyIf(!isTable, ""), Label: onlyIf(isTable, []string{}), Hide: onlyIf(isTable, []string{})}
		}
		if changes || unset {
			if err := db.Describe(ctx, name, map[string]tabletrail.Description{column: d}); err != nil {
				return err
			}
		}
		return a.showDescriptions(db, name, column)
	})
	cmd.Flags().StringVar(&unit, "unit", "", "a column's `unit`, such as g")
	cmd.Flags().StringSliceVar(&label, "label", nil, "the `columns` by which people know a table's rows")
	cmd.Flags().StringSliceVar(&hide, "hide", nil, "the `columns` of a table that mean nothing to people")
	cmd.Flags().BoolVar(&unset, "unset", false, "remove all that is said of the table, or of the column")
	return cmd
}

func onlyIf[T any](isGiven bool, v T) *T {
	if !isGiven {
		return nil
	}
	return &v
}

type describedColumn struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	Unit        string `json:"unit"`
	Hidden      bool   `json:"hidden"`
}

type describedTable struct {
	Table       string            `json:"table"`
	Description string            `json:"description"`
	Label       []string          `json:"label"`
	Columns     []describedColumn `json:"columns"`
}

// showDescriptions prints those of a column, of a table, or of all if both names are empty.
func (a *app) showDescriptions(db *tabletrail.DB, name, column string) error {
	state, err := db.State()
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(state.Working().Tables(), func(t *tabletrail.Table) bool { return strings.HasPrefix(t.Name, "trail_") })
	if name != "" {
		t, err := state.Working().Table(name)
		if err == nil && column != "" {
			_, err = t.Position(column)
		}
		if err != nil {
			return err
		}
		tables = []*tabletrail.Table{t}
	}
	all := []describedTable{}
	var lines []string
	for _, t := range tables {
		all = append(all, describedOf(t, column))
		lines = append(lines, all[len(all)-1].lines()...)
	}
	return a.report(map[string]any{"tables": all}, "%s", cmp.Or(strings.Join(lines, "\n"), "there are no tables"))
}

func describedOf(t *tabletrail.Table, column string) describedTable {
	d := describedTable{Table: t.Name, Description: t.Description, Label: []string{}}
	for _, i := range t.Label {
		d.Label = append(d.Label, t.Columns[i].Name)
	}
	wanted, _ := t.Position(column)
	for i, c := range t.Columns {
		if column == "" || i == wanted {
			d.Columns = append(d.Columns, describedColumn{c.Name, c.Description, c.Unit, c.Hidden})
		}
	}
	return d
}

func (d describedTable) lines() []string {
	line := func(name, text string, remarks ...string) string {
		if text != "" {
			name += ": " + text
		}
		if remarks = slices.DeleteFunc(remarks, func(remark string) bool { return strings.HasSuffix(remark, ": ") || remark == "" }); len(remarks) > 0 {
			name += " (" + strings.Join(remarks, "; ") + ")"
		}
		return oneLine(name)
	}
	lines := []string{line(d.Table, d.Description, "label: "+strings.Join(d.Label, ", "))}
	for _, c := range d.Columns {
		lines = append(lines, "  "+line(c.Name, c.Description, c.Unit, map[bool]string{true: "hidden"}[c.Hidden]))
	}
	return lines
}
