package query_test

import (
	"strings"
	"testing"
)

func TestATextThatWouldBeStoredAsAnotherValueIsRefused(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (i INTEGER, r REAL, b BLOB, tag TEXT); INSERT INTO t (tag) VALUES ('985121021234567891')", "")
	for sql, want := range map[string]string{
		"UPDATE t SET b = 'J17'":                       "CAST it AS BLOB",
		"UPDATE t SET i = '4503599627370497.3'":        "not a whole number",
		"UPDATE t SET r = '9007199254740993'":          "would lose digits",
		"UPDATE t SET r = '-985121021234567891234567'": "would lose digits",
		"ALTER TABLE t ALTER COLUMN tag TYPE REAL":     "would lose digits",
	} {
		if _, err := s.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	for _, usual := range []string{"9007199254740992", "602214076000000000000000", "0.3333333333333333333", "1.2345678901234567e20"} {
		expect(t, s, "UPDATE t SET r = ?, i = '4503599627370497.0', b = CAST('J17' AS BLOB)", "", usual)
	}
}
