package proc

import (
	"net"
	"strings"
	"testing"
)

func TestPortsComeFromTheSetting(t *testing.T) {
	taken, err := SteadyAddress()
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(taken)
	t.Setenv(PortsVariable, port+"-"+port)
	if addr, err := SteadyAddress(); err == nil || !strings.Contains(err.Error(), "no port of "+port) {
		t.Errorf("a range whose only port is claimed gave %q, %v", addr, err)
	}

	t.Setenv(PortsVariable, "11000-11999")
	if addr, err := SteadyAddress(); err != nil || !strings.HasPrefix(addr, "127.0.0.1:11") {
		t.Errorf("11000-11999 gave %q, %v", addr, err)
	}
}

func TestBadRangeOfPortsIsRefused(t *testing.T) {
	for _, ports := range []string{"22000", "9-3", "0-10", "1-65536", "a-b"} {
		t.Setenv(PortsVariable, ports)
		if addr, err := SteadyAddress(); err == nil || !strings.Contains(err.Error(), "must be a range") {
			t.Errorf("%s gave %q, %v", ports, addr, err)
		}
	}
}
