package border

import (
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// All of a person's keys go to each region that they have been let into, and a national member's go to all. So one who
// is transferred stays known in her old region, where her unsent work is still saved.

func listsMembers(l *table.Layout) bool { return l.IsKeys() && table.SameSchema(l, members.Layout()) }

// eachRowOf calls visit with each of a person's rows, in order, and each region that it goes to.
func eachRowOf(roster tree.Tree, address string, visit func(region string, key, cells []byte) error) error {
	person, err := members.RosterIn(roster).Person(address)
	regions := person.Regions()
	if regions == nil {
		regions = []string{Everywhere}
	}
	for i := 0; i < len(person) && err == nil; i++ {
		key := person[i].TreeKey()
		var cells []byte
		cells, _, err = roster.Get(key)
		for j := 0; j < len(regions) && err == nil; j++ {
			err = visit(regions[j], key, cells)
		}
	}
	return err
}

// eachMember is Router.Each for the table of the members.
func eachMember(ctx context.Context, roster tree.Tree, visit func(region string, key, cells []byte) error) error {
	met := map[string]bool{}
	for row, err := range members.RosterIn(roster).All() {
		if !met[row.Address] && err == nil {
			met[row.Address] = true
			err = eachRowOf(roster, row.Address, visit)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// placeMembers is placeChanges for that table. It takes out each person whose rows have changed, and puts them in again.
func (d *divider) placeMembers(ctx context.Context, l *table.Layout, t table.TableDelta) error {
	before, errBefore := d.before.roster(ctx)
	after, err := d.after.roster(ctx)
	if err := errors.Join(errBefore, err); err != nil {
		return err
	}
	met := map[string]bool{}
	for c, err := range t.Rows {
		if err != nil {
			return err
		}
		if c.New == nil {
			c.New = c.Old
		}
		row, err := members.DecodeRow(c.Key, c.New)
		if !met[row.Address] && err == nil {
			met[row.Address] = true
			err = d.placePerson(l, row.Address, before, after)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *divider) placePerson(l *table.Layout, address string, before, after tree.Tree) error {
	errBefore := eachRowOf(before, address, func(region string, key, _ []byte) error {
		d.add(region, l, key, nil)
		return nil
	})
	return errors.Join(errBefore, eachRowOf(after, address, func(region string, key, cells []byte) error {
		d.add(region, l, key, cells)
		return nil
	}))
}

// roster returns the rows of the members, which may be none.
func (r *Router) roster(ctx context.Context) (tree.Tree, error) {
	if r.catalog.Table(table.KeysTable) == nil {
		return r.env.Trees.Open(chunk.Hash{}), nil
	}
	rows, err := r.table(ctx, table.KeysTable)
	if err != nil {
		return tree.Tree{}, err
	}
	return rows.Tree(ctx)
}
