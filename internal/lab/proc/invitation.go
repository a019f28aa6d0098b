package proc

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
)

// SetEndpoint replaces or drops the endpoint of an invitation that has no key, as docs/inside/format.md describes one.
// That is the curator's link, and it would win over the one through which the person's own faults come.
func SetEndpoint(path, endpoint string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file map[string]any
	if err := json.Unmarshal(text, &file); err != nil {
		return err
	}
	file["endpoint"] = endpoint
	file["check"] = checkOf(file)
	if text, err = json.Marshal(file); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func checkOf(invitation map[string]any) string {
	var values []string
	for _, name := range []string{"name", "email", "url", "endpoint", "survey", "id", "secret", "region"} {
		value, _ := invitation[name].(string)
		values = append(values, value)
	}
	for _, name := range []string{"pass", "first", "host_keys"} {
		if value, ok := invitation[name].(string); ok {
			values = append(values, value)
		}
	}
	sum := sha256.Sum256([]byte(strings.Join(values, "\x00")))
	return hex.EncodeToString(sum[:6])
}
