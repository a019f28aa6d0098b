package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"tabletrail/internal/files"
)

const (
	// mostStaff bounds the people in one list, and largestStaffList its bytes.
	mostStaff        = 10_000
	largestStaffList = 64 << 20
)

// ReadStaff reads a list of people to invite, in any format that Import takes. It has the columns name and email, and
// may have key_id and secret for each person's own bucket key. Other columns are passed over. All else, and the key
// of a row that has none, comes from common.
func (db *DB) ReadStaff(ctx context.Context, fileName string, from io.Reader, common InviteOptions) ([]InviteOptions, error) {
	content, err := io.ReadAll(io.LimitReader(from, largestStaffList+1))
	if err != nil {
		return nil, err
	}
	if len(content) > largestStaffList {
		return nil, fmt.Errorf("%s is larger than %d MB, which no list of staff is", fileName, largestStaffList>>20)
	}
	rows, err := files.ReadList(ctx, fileName, content, mostStaff, db.TempDir())
	if len(rows) == 0 {
		return nil, fmt.Errorf("%s: %w", fileName, cmp.Or(err, errors.New("it lists nobody")))
	}
	people := make([]InviteOptions, len(rows))
	for i, row := range rows {
		if people[i], err = staffMember(row.Cells, common); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", fileName, row.Line, err)
		}
	}
	return people, nil
}

func staffMember(cells map[string]string, o InviteOptions) (InviteOptions, error) {
	name := cmp.Or(cells["name"], cells["full name"], cells["full_name"])
	email := cmp.Or(cells["email"], cells["e-mail"], cells["mail"], cells["email address"])
	if name == "" || email == "" {
		return o, errors.New("each person needs a name and an address, in columns headed name and email")
	}
	o.Person = name + " <" + email + ">"
	if secret := cells["secret"]; secret != "" {
		o.Key = Key{ID: cmp.Or(cells["key_id"], cells["key-id"], cells["key id"]), Secret: secret, Region: o.Key.Region}
		o.NoKey = false
	}
	_, _, err := splitPerson(o.Person)
	return o, err
}
