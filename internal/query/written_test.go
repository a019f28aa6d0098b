package query_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestATextThatWouldBeStoredAsAnotherValueIsRefused(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (i INTEGER, r REAL, b BLOB, tag TEXT); INSERT INTO t (tag) VALUES ('985121021234567891')", "")
	for sql, want := range map[string]string{
		"UPDATE t SET b = 'J17'":                       "CAST it AS BLOB",
		"ALTER TABLE t ADD mark BLOB DEFAULT 'none'":   "CAST it AS BLOB",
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

func TestARealThatIsWrittenToATextIsFoundOrRefused(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (mesh TEXT PRIMARY KEY)", "")
	r := rand.New(rand.NewPCG(6, 0))
	for range 300 {
		f := float64(r.Int64N(1<<(1+r.IntN(53)))) * math.Pow10(r.IntN(50)-30)
		spelled, _ := lines(t, s, "SELECT CAST(? AS TEXT)", f)
		expect(t, s, "DELETE FROM t; INSERT INTO t VALUES (?)", "", f)
		stored, _ := lines(t, s, "SELECT mesh FROM t")
		for _, term := range []string{"mesh = ?1", "mesh IN (7, ?1)", "mesh BETWEEN ?1 AND ?1", "mesh IN (SELECT ?1)"} {
			sql := "SELECT count(*) FROM t WHERE " + term
			if spelled[0] == stored[0] {
				expect(t, s, sql, "1", f)
			} else if got, err := lines(t, s, sql, f); err == nil || !strings.Contains(err.Error(), "write it in quotes") {
				t.Fatalf("%s finds %s rows for %v (%v)", term, got, f, err)
			}
		}
		expect(t, s, "SELECT count(*) FROM t WHERE CAST(mesh AS REAL) = ?", "1", f)
		expect(t, s, "SELECT count(*) FROM t WHERE mesh = "+stored[0], "1")
		expect(t, s, "UPDATE t SET mesh = CAST(? AS TEXT)", "", f)
		if got, err := lines(t, s, "SELECT count(*) FROM t WHERE mesh = ?", f); err == nil && got[0] != "1" || err != nil && spelled[0] == stored[0] {
			t.Fatalf("%v, written with a CAST, is found in %s rows (%v)", f, got, err)
		}
	}
}
