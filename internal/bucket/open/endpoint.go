package open

import (
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket/rest"
)

// IsAmong reports whether each address of an endpoint is also one of another's, however the two are spelled.
func IsAmong(endpoint, other string) bool {
	servers, known := serversIn(endpoint), serversIn(other)
	isNew := func(server string) bool { return !slices.Contains(known, server) }
	return len(servers) > 0 && !slices.ContainsFunc(servers, isNew)
}

// serversIn returns an endpoint's addresses, each in one spelling.
func serversIn(endpoint string) []string {
	addresses, _ := rest.ParseEndpoints(endpoint) // a bad endpoint has none
	return seq.Map(addresses, rest.Server)
}
