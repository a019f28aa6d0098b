package open

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"tabletrail/internal/bucket/rest"
)

// IsAmong reports whether each address of an endpoint is also one of another's, however the two are spelled.
func IsAmong(endpoint, other string) bool {
	servers, known := serversIn(endpoint), serversIn(other)
	isNew := func(server string) bool { return !slices.Contains(known, server) }
	return len(servers) > 0 && !slices.ContainsFunc(servers, isNew)
}

var usualPorts = map[string]string{"http": "80", "https": "443"}

// serversIn returns an endpoint's addresses, each in one spelling.
func serversIn(endpoint string) (servers []string) {
	addresses, _ := rest.ParseEndpoints(endpoint) // a bad endpoint has none
	for _, address := range addresses {
		name := strings.TrimSuffix(strings.ToLower(address.Hostname()), ".")
		if name == "localhost" {
			name = "127.0.0.1"
		}
		servers = append(servers, net.JoinHostPort(name, cmp.Or(address.Port(), usualPorts[address.Scheme]))+address.Path)
	}
	return servers
}
