package sqltext

import "strings"

// Mentions reports whether any word of some SQL may be a name.
func Mentions(sql, name string) bool {
	for t := range Scan(sql) {
		if strings.EqualFold(t.Unquoted(), name) {
			return true
		}
	}
	return false
}
