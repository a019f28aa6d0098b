package scan

import (
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/query/lite"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// refuseQuotedTruths refuses to compare a BOOLEAN column with 'true' or its like. The column takes that text, but
// SQLite sees a 1, so `alive <> 'true'` would hold for every row.
func refuseQuotedTruths(info *sqlite3.IndexInfo, columns []table.Column) error {
	for at, c := range info.Constraint {
		if c.Column < 0 || c.Column >= len(columns) || columns[c.Column].Type.Kind != value.KindBoolean {
			continue
		}
		operand, err := info.RHSValue(at)
		if err != nil || operand.Type() != sqlite3.TEXT {
			continue
		}
		text := lite.Read(operand)
		if _, err := columns[c.Column].Type.Coerce(text); err == nil && !looksNumeric(text.Bytes()) {
			return fmt.Errorf("%s is a BOOLEAN, which never equals the text %s: write TRUE or FALSE, without quotes", columns[c.Column].Name, text)
		}
	}
	return nil
}
