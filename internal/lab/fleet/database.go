package fleet

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// A database is a laptop's, read through the command line as package survey asks.
type database struct{ *proc.Laptop }

func (db database) Rows(ctx context.Context, rev string, t *survey.Table, firsts []string) ([]survey.Row, error) {
	var found []survey.Row
	for batch := range slices.Chunk(firsts, 5000) {
		literals := make([]string, len(batch))
		for i, first := range batch {
			literals[i] = t.Columns[0].Literal(first)
		}
		answer, err := db.Query(ctx, rev, fmt.Sprintf("SELECT %s FROM %s WHERE %s IN (%s)",
			strings.Join(t.Names(), ", "), t.Name, t.Columns[0].Name, strings.Join(literals, ", ")))
		if err != nil {
			return nil, err
		}
		if !slices.Equal(answer[0], t.Names()) {
			return nil, fmt.Errorf("asked for the columns %q of %s, and got %q", t.Names(), t.Name, answer[0])
		}
		for _, row := range answer[1:] {
			found = append(found, row)
		}
	}
	return found, nil
}

func (db database) Answer(ctx context.Context, rev, query string) (string, error) {
	answer, err := db.Query(ctx, rev, query)
	if err != nil {
		return "", err
	}
	last := answer[len(answer)-1]
	return last[len(last)-1], nil
}

func (db database) Scan(ctx context.Context, t *survey.Table, each func(survey.Row)) error {
	answer, out := io.Pipe()
	defer answer.Close()
	go func() {
		query := fmt.Sprintf("SELECT %s FROM %s", strings.Join(t.Names(), ", "), t.Name)
		_, err := db.Must(ctx, proc.Command{Args: []string{"sql", "--format", "csv", "--verbatim", query}, Stdout: out})
		out.CloseWithError(err)
	}()
	rows := csv.NewReader(answer)
	rows.ReuseRecord = true
	rows.FieldsPerRecord = len(t.Columns)
	for isHeader := true; ; isHeader = false {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !isHeader {
			each(row)
		}
	}
}

func (db database) Held(ctx context.Context) ([]survey.HeldRow, error) {
	answer, err := db.Query(ctx, "", "SELECT author, table_name, row_key, held FROM trail_held")
	if err != nil {
		return nil, err
	}
	var held []survey.HeldRow
	for _, row := range answer[1:] {
		var key []cell
		var cells map[string]cell
		if err := errors.Join(json.Unmarshal([]byte(row[2]), &key), json.Unmarshal([]byte(cmp.Or(row[3], "null")), &cells)); err != nil {
			return nil, fmt.Errorf("trail_held has the row %q: %w", row, err)
		}
		author, _, _ := strings.Cut(row[0], " ")
		table := survey.Table{Name: row[1], KeyLen: len(key)}
		h := survey.HeldRow{Backlog: author, RowID: table.RowID(seq.Map(key, func(c cell) string { return string(c) }))}
		if cells != nil {
			h.Cells = map[string]string{}
		}
		for name, value := range cells {
			h.Cells[name] = string(value)
		}
		held = append(held, h)
	}
	return held, nil
}

// A cell is any JSON value as the survey spells it.
type cell string

func (c *cell) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, (*string)(c)) != nil { // null leaves it empty
		*c = cell(data)
	}
	return nil
}
