package open

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWouldShowToken(t *testing.T) {
	const (
		sas     = "AccountName=made0up;SharedAccessSignature=sv=1&sig=x"
		keys    = "aws_access_key_id=AKIAMADEUP\naws_secret_access_key=madeup\n"
		toAzure = "AZURE_STORAGE_SERVICE_ENDPOINT"
		toS3    = "AWS_ENDPOINT_URL"
	)
	for name, c := range map[string]struct{ url, connection, profile, want string }{
		"a signature":                   {"az://made-up", sas, "", toAzure},
		"a signature and a suffix":      {"az://made-up", sas + ";EndpointSuffix=example.invalid", "", toAzure},
		"a signature and an endpoint":   {"az://made-up", sas + ";BlobEndpoint=https://example.invalid", "", toAzure},
		"a signature and that endpoint": {"az://made-up", sas + ";BlobEndpoint=https://other.example", "", ""},
		"no credentials":                {"s3://made-up", "", "", ""},
		"a lasting key":                 {"s3://made-up", "", keys, ""},
		"a profile's token":             {"s3://made-up", "", keys + "aws_session_token=own\n", toS3},
		"a program's credentials":       {"s3://made-up", "", "credential_process=never-run\n", toS3},
	} {
		t.Run(name, func(t *testing.T) {
			for _, variable := range os.Environ() {
				if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasPrefix(name, "AZURE_") {
					t.Setenv(name, "")
				}
			}
			file := filepath.Join(t.TempDir(), "credentials")
			if err := os.WriteFile(file, []byte("[default]\n"+c.profile), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
			t.Setenv("AWS_CONFIG_FILE", file+".none")
			t.Setenv("AZURE_STORAGE_CONNECTION_STRING", c.connection)
			if got := WouldShowToken(t.Context(), c.url, "other.example"); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestConfiguredEndpoint(t *testing.T) {
	const inProfile, ignoring = "endpoint_url=https://profile.invalid\n", "ignore_configured_endpoint_urls=true\n"
	for name, c := range map[string]struct{ variable, ignore, profile, own, want string }{
		"nothing":                      {},
		"the remote's own wins":        {"https://variable.invalid", "", inProfile, "own.invalid", ""},
		"a variable comes next":        {"https://variable.invalid", "", inProfile, "", "https://variable.invalid"},
		"the profile doesn't win":      {"", "", inProfile, "own.invalid", ""},
		"the profile comes last":       {"", "", inProfile, "", "https://profile.invalid"},
		"a variable says to use none":  {"https://variable.invalid", "true", inProfile, "", ""},
		"the profile says to use none": {"https://variable.invalid", "", inProfile + ignoring, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "config")
			if err := os.WriteFile(file, []byte("[default]\n"+c.profile), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("AWS_CONFIG_FILE", file)
			t.Setenv("AWS_PROFILE", "")
			t.Setenv("AWS_ENDPOINT_URL_S3", "")
			t.Setenv("AWS_ENDPOINT_URL", c.variable)
			t.Setenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", c.ignore)
			if got := ConfiguredEndpoint(t.Context(), "s3://made-up", Options{Endpoint: c.own}); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}
