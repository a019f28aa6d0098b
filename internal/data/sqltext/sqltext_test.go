package sqltext

import (
	"slices"
	"strings"
	"testing"
)

func TestSplit(t *testing.T) {
	got := slices.Collect(Split("\ufeff-- a; b\nSELECT ';''', \"a;\", [b;] /* ; */ ;;\n\nSELECT x'00', 1e-3 -- c\n/* open"))
	want := []Statement{{`SELECT ';''', "a;", [b;]`, 2, 6}, {"SELECT x'00', 1e-3", 4, 4}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for sql, want := range map[string]bool{"": true, "a; -- b": true, "a": false, "a ';": false, "a; /* ;": false} {
		if Complete(sql) != want {
			t.Errorf("Complete(%q) = %v", sql, !want)
		}
	}
}

func TestRenameIdentifiers(t *testing.T) {
	names := map[string]string{"a": "b", "b": "a", "date": "the day", "end": "stop", "nocase": "x", "like": "order"}
	rename := func(name string) string {
		if to, ok := names[strings.ToLower(name)]; ok {
			return to
		}
		return name
	}
	for sql, want := range map[string]string{
		`A < "b" AND [c] <> 'a'`:                          `b < a AND [c] <> 'a'`,
		`date(date) = CAST(date AS date) COLLATE nocase`:  `date("the day") = CAST("the day" AS date) COLLATE nocase`,
		`CASE WHEN end > 1 THEN end END`:                  `CASE WHEN stop > 1 THEN stop END`,
		`like NOT LIKE a`:                                 `"order" NOT LIKE b`,
		`CREATE VIEW v AS SELECT t.a FROM t ORDER BY end`: `CREATE VIEW v AS SELECT t.b FROM t ORDER BY stop`,
	} {
		if got := RenameIdentifiers(sql, rename); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add("SELECT 'a''b', \"c\"\"\", `d`, x'0, [e /* --")
	f.Fuzz(func(t *testing.T, sql string) {
		for token := range Scan(sql) {
			if sql[token.Pos:token.End()] != token.Text || len(token.Unquoted()) > len(token.Text) {
				t.Fatalf("token %+v is not in the text", token)
			}
		}
		if got := RenameIdentifiers(sql, func(name string) string { return name }); got != sql {
			t.Fatalf("renaming nothing gave %q", got)
		}
		if tokens := Tokens(QuoteIfNeeded(sql)); len(tokens) != 1 || tokens[0].Unquoted() != sql {
			t.Fatalf("quoted, it reads back as %v", tokens)
		}
	})
}
