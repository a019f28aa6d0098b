package invite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tabletrail/internal/files"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/dial"
)

const (
	// mostStaff bounds the people in one list, and largestStaffList its bytes.
	mostStaff        = 10_000
	largestStaffList = 64 << 20
)

// readList returns the rows of a list of people. One with nothing but an address on each line needs no heading.
func readList(ctx context.Context, l *laptop.Laptop, fileName string, from io.Reader) ([]files.ListRow, error) {
	content, err := io.ReadAll(io.LimitReader(from, largestStaffList+1))
	if err != nil {
		return nil, err
	}
	if len(content) > largestStaffList {
		return nil, fmt.Errorf("%s is larger than %d MB, which no list of staff is", fileName, largestStaffList>>20)
	}
	format, heading := fileName, int64(0)
	if text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content); err == nil && startsWithAddress.Match(text) {
		content = bytes.TrimLeft(text, " \t\r\n")
		format, heading = "list.csv", int64(1-bytes.Count(text[:len(text)-len(content)], []byte("\n")))
		content = append([]byte("email\n"), content...)
	}
	rows, err := files.ReadList(ctx, format, content, mostStaff, l.Repo.Env.TempDir())
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case err != nil:
		return nil, withoutContents(fileName, err)
	case len(rows) == 0:
		return nil, fmt.Errorf("%s: it lists nobody", fileName)
	}
	for i := range rows {
		rows[i].Line -= heading
	}
	return rows, nil
}

var startsWithAddress = regexp.MustCompile(`^\s*[^\s,;"{\[]+@[^\s,;"]+ *(\r?\n|$)`)

// ReadAddresses returns those of a list of people, in any format that Import takes.
func ReadAddresses(ctx context.Context, l *laptop.Laptop, fileName string, from io.Reader) ([]string, error) {
	rows, err := readList(ctx, l, fileName, from)
	addresses := make([]string, len(rows))
	for i, row := range rows {
		if addresses[i] = emailIn(row.Cells); !strings.Contains(addresses[i], "@") {
			return nil, fmt.Errorf("%s, line %d: each person needs an address, in a column headed email", fileName, row.Line)
		}
	}
	return addresses, err
}

func emailIn(cells map[string]string) string {
	return cmp.Or(cells["email"], cells["e-mail"], cells["mail"], cells["email address"])
}

// ReadStaff reads a list of people to invite, in any format that Import takes.
func ReadStaff(ctx context.Context, l *laptop.Laptop, fileName string, from io.Reader, common Options) ([]Options, error) {
	rows, err := readList(ctx, l, fileName, from)
	if err != nil {
		return nil, err
	}
	regions, err := regionsOf(l)
	if err != nil {
		return nil, err
	}
	hasRegions := slices.ContainsFunc(rows, func(row files.ListRow) bool {
		_, has := row.Cells[regionColumn]
		return has
	})
	people := make([]Options, len(rows))
	for i, row := range rows {
		if people[i], err = staffMember(row.Cells, common); err == nil {
			people[i].Region, err = regions.regionIn(row.Cells, hasRegions, common.Region)
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", fileName, row.Line, err)
		}
	}
	return people, nil
}

// faultyLine finds the line or the row that a reader's message starts with.
var faultyLine = regexp.MustCompile(`^(?:reading from )?(?:lines? |row |object |cell [A-Z]+)(\d{1,7})\b`)

// withoutContents words a reader's error anew. That may quote the file, which holds secrets, and advise settings that
// only an import has.
func withoutContents(fileName string, err error) error {
	text := err.Error()
	if match := faultyLine.FindStringSubmatch(text); match != nil {
		fileName += ", line " + match[1]
	}
	causes := []struct{ sign, advice string }{
		{"the list has more than", fmt.Sprintf("a list has at most %d rows", mostStaff)},
		{"fields and the header has", "it has more fields than the header, or fewer. A name with a comma goes in quotes"},
		{"UTF-8", `it is not UTF-8 text: save the list as "CSV UTF-8"`},
		{"quote", "a quote is out of place. One that is inside a field is written twice"},
		{"the file is empty", "it lists nobody"},
		{"is an invitation", "it is an invitation, and no list"},
		{"choose one with", "it has several sheets: save the list in a file by itself"},
		{"separator", "it has both commas and another separator: save the list with commas alone"},
		{"head", "the first line must have a heading for each column, such as name and email"},
		{"JSON", "it is not a list of JSON objects"},
	}
	for _, cause := range causes {
		if strings.Contains(text, cause.sign) {
			return fmt.Errorf("%s: %s", fileName, cause.advice)
		}
	}
	return fmt.Errorf("%s: it can't be read as a table: save the list as .csv or .xlsx", fileName)
}

func staffMember(cells map[string]string, o Options) (Options, error) {
	name := cmp.Or(cells["name"], cells["full name"], cells["full_name"])
	email := emailIn(cells)
	if name == "" || !strings.Contains(email, "@") {
		return o, errors.New("each person needs a name and an address, in columns headed name and email")
	}
	o.Person = name + " <" + email + ">"
	if secret := cells["secret"]; secret != "" {
		o.Key = dial.Key{ID: cmp.Or(cells["key_id"], cells["key-id"], cells["key id"]), Secret: secret, Region: o.Key.Region}
		o.NoKey = false
	}
	if _, _, err := splitPerson(o.Person); err != nil { // not quoted, since a cell may have slipped
		return o, errors.New("its name or its address is too long, or has a character that none may have")
	}
	return o, nil
}
