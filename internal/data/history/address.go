package history

import "strings"

// AddressOf returns what tells an author, given as "Name <address>", from all others. For one with no address it is the name.
func AddressOf(author string) string {
	address := strings.TrimSuffix(strings.TrimSpace(author[strings.LastIndexByte(author, '<')+1:]), ">")
	return strings.ToLower(strings.TrimSpace(address))
}
