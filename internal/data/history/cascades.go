package history

import (
	"bytes"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A Cascade is a foreign key by which deleting a parent changes its children. A commit records each that has acted in
// it, since that foreign key may be gone by the time that somebody asks what went with a parent.
type Cascade struct {
	action        string
	child, parent linkEnd
}

// A linkEnd finds a table and some of its columns in any version.
type linkEnd struct {
	table TableRef
	// Of the columns, only the IDs and the names count.
	columns []table.Column
}

func endOf(l *table.Layout, columns []int) linkEnd {
	end := linkEnd{table: RefTo(l)}
	for _, i := range columns {
		end.columns = append(end.columns, l.Columns[i])
	}
	return end
}

// in returns the table and the columns' positions, or nil if a catalog lacks any of them.
func (end linkEnd) in(catalog *table.Catalog) (*table.Layout, []int) {
	l := end.table.In(catalog)
	if l == nil || len(end.columns) == 0 {
		return nil, nil
	}
	columns := table.Match(l.Columns, end.columns, func(c table.Column) (table.ID, string) { return c.ID, c.Name })
	if slices.Contains(columns, -1) {
		return nil, nil
	}
	return l, columns
}

func (end linkEnd) write(w *wire.Writer) {
	w.Text(string(end.table.ID))
	w.Text(end.table.Name)
	w.Count(len(end.columns))
	for _, c := range end.columns {
		w.Text(string(c.ID))
		w.Text(c.Name)
	}
}

func readLinkEnd(r *wire.Reader) linkEnd {
	end := linkEnd{table: TableRef{ID: table.ID(r.Text()), Name: r.Text()}}
	for range r.Count() {
		end.columns = append(end.columns, table.Column{ID: table.ID(r.Text()), Name: r.Text()})
	}
	return end
}

// Parent returns the table whose rows are deleted.
func (c Cascade) Parent() TableRef { return c.parent.table }

// In returns the foreign key as a catalog would have it, or nil if that lacks one of its tables or columns.
func (c Cascade) In(catalog *table.Catalog) *table.Link {
	link := &table.Link{ForeignKey: table.ForeignKey{OnDelete: c.action}}
	link.Child, link.ChildColumns = c.child.in(catalog)
	link.Target, link.TargetColumns = c.parent.in(catalog)
	if link.Child == nil || link.Target == nil {
		return nil
	}
	return link
}

func cascadeOf(link *table.Link) Cascade {
	return Cascade{link.OnDelete, endOf(link.Child, link.ChildColumns), endOf(link.Target, link.TargetColumns)}
}

// CascadesOf returns those that a catalog declares.
func CascadesOf(catalog *table.Catalog) (cascades []Cascade) {
	for _, link := range catalog.Links() {
		if link.ActsOnDelete() {
			cascades = append(cascades, cascadeOf(link))
		}
	}
	return cascades
}

// afterAction is where a record's two ends begin. One of format 4 has none.
const afterAction = ";"

func (c Cascade) field() Field {
	w := wire.Writer(c.action + afterAction)
	c.child.write(&w)
	c.parent.write(&w)
	return Field{Tag: TagCascaded, Table: c.child.table.ID, Bytes: w}
}

// WithCascade returns the fields with a record that the deletion of a parent has written in a link's child.
func (fields Fields) WithCascade(link *table.Link) Fields {
	return fields.WithOnce(cascadeOf(link).field())
}

// OnlyDeletes reports whether such a record is of CASCADE, and not of SET NULL or SET DEFAULT.
func (f Field) OnlyDeletes() bool { return bytes.HasPrefix(f.Bytes, []byte("CASCADE")) }

// Cascades returns those that the fields record.
func (fields Fields) Cascades() (cascades []Cascade) {
	for _, f := range fields.Tagged(TagCascaded) {
		action, ends, _ := bytes.Cut(f.Bytes, []byte(afterAction))
		r := wire.NewReader(ends)
		c := Cascade{string(action), readLinkEnd(r), readLinkEnd(r)}
		r.Require(len(c.child.columns) == len(c.parent.columns))
		if r.End("a cascade") == nil {
			cascades = append(cascades, c)
		}
	}
	return cascades
}

// Cascading passes the commits in which CascadeRecords may find any.
func Cascading() Filter { return Tagged(TagCascaded).Or(Unmarked()) }

// CascadeRecords returns a record of each cascade that may have acted in some commits.
func (g *Graph) CascadeRecords(commits []*Commit) (records Fields, err error) {
	cascades, err := g.oldCascades(slices.DeleteFunc(slices.Clone(commits), (*Commit).KeepsIDs))
	for _, c := range commits {
		cascades = append(cascades, c.Fields.Cascades()...)
	}
	for _, c := range cascades {
		records = records.WithOnce(c.field())
	}
	return records, err
}

// oldCascades is for work from before format 5, which says at most that some foreign key has acted. It returns all that
// were declared before or after such a commit.
func (g *Graph) oldCascades(commits []*Commit) (cascades []Cascade, err error) {
	work, err := g.WorkIn(commits)
	if err != nil {
		return nil, err
	}
	seen := map[chunk.Hash]bool{}
	for _, c := range work {
		if c.IsStamped() && !c.has(TagCascaded) {
			continue
		}
		parents, err := g.LoadAll(c.Parents)
		if err != nil {
			return nil, err
		}
		for _, version := range append(parents, c) {
			if seen[version.Catalog] {
				continue
			}
			seen[version.Catalog] = true
			catalog, err := g.Catalog(version)
			if err != nil {
				return nil, err
			}
			cascades = append(cascades, CascadesOf(catalog)...)
		}
	}
	return append(cascades, untracedIn(work, cascades)...), nil
}

// untracedIn returns the cascades of format 4 whose foreign keys are not among the declared ones. Those came and went
// within a commit, which names only their tables.
func untracedIn(commits []*Commit, declared []Cascade) (untraced []Cascade) {
	for _, commit := range commits {
		for _, f := range commit.Fields.Tagged(TagCascaded) {
			action, parent, _ := strings.Cut(string(f.Bytes), ":")
			c := Cascade{action, linkEnd{table: TableRef{ID: f.Table}}, linkEnd{table: TableRef{ID: table.ID(parent)}}}
			if !commit.KeepsIDs() && !slices.ContainsFunc(declared, c.hasTablesOf) {
				untraced = append(untraced, c)
			}
		}
	}
	return untraced
}

func (c Cascade) hasTablesOf(other Cascade) bool {
	return c.child.table.ID == other.child.table.ID && c.parent.table.ID == other.parent.table.ID
}

// IsUntracedFrom reports whether it went from a table to one that a catalog still has, by columns that nothing records.
func (c Cascade) IsUntracedFrom(l *table.Layout, catalog *table.Catalog) bool {
	return len(c.child.columns) == 0 && c.parent.table.In(catalog) == l && c.child.table.In(catalog) != nil
}
