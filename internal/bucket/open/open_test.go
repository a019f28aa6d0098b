package open_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/open"
)

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBadSettingsAreRefusedWithoutQuotingSecrets(t *testing.T) {
	for _, c := range []struct {
		url, endpoint, says string
		env                 []string
	}{
		{"", "", "empty", nil},
		{"https://me:" + secret + "@host/b", "", "goes in the endpoint", nil},
		{"s3://me:" + secret + "@b/p", "", "bucket's name", nil},
		{"s3:/b/p", "", "s3://BUCKET/PREFIX", nil},
		{`S3:\\b\p`, "", "s3://BUCKET/PREFIX", nil},
		{"s3:///p", "", "bucket's name", nil},
		{"s3://b/../p", "", "prefix", nil},
		{"az://b/p?sig=" + secret, "", "prefix", nil},
		{"s3://b/" + strings.Repeat("p", 800), "", "700 bytes", nil},
		{"s3://b", "http://me:" + secret + "@host", "address 1", nil},
		{"s3://b", "host,,host", "address 2", nil},
		{"s3://b", "", "AWS_ACCESS_KEY_ID", nil},
		{"s3://b", "host", "nobody", []string{"AWS_PROFILE", "nobody"}},
		{"s3://b", "host", "AWS_CA_BUNDLE", []string{"AWS_ACCESS_KEY_ID", keyID, "AWS_SECRET_ACCESS_KEY", secret, "AWS_CA_BUNDLE", file(t, "x")}},
		{"gs://b", "", "GOOGLE_APPLICATION_CREDENTIALS", nil},
		{"gs://b", "", "can't read", []string{"GOOGLE_APPLICATION_CREDENTIALS", `{"private_key":"` + secret + `"}`}},
		{"gs://b", "", "neither", []string{"GOOGLE_APPLICATION_CREDENTIALS", file(t, secret)}},
		{"gs://b", "", "neither", []string{"GOOGLE_APPLICATION_CREDENTIALS", file(t, `{"type": "external_account"}`)}},
		{"gs://b", "", "neither", []string{"GOOGLE_APPLICATION_CREDENTIALS",
			file(t, `{"type": "impersonated_service_account", "source_credentials": {"type": "external_account"}}`)}},
		{"az://b", "", "AZURE_STORAGE_ACCOUNT", nil},
		{"az://b", "", "malformed", []string{"AZURE_STORAGE_ACCOUNT", "field", "AZURE_STORAGE_KEY", secret}},
	} {
		cleanEnv(t, c.env...)
		_, err := open.Open(t.Context(), c.url, open.Options{Endpoint: c.endpoint})
		if err == nil || !strings.Contains(err.Error(), c.says) || strings.Contains(err.Error(), secret) {
			t.Errorf("%q at %q: %v", c.url, c.endpoint, err)
		}
	}
}

func TestWhereAWSSettingsComeFrom(t *testing.T) {
	var last atomic.Value
	server := mock(t, func(w http.ResponseWriter, r *http.Request) {
		last.Store(r.URL.Path + " " + r.Header.Get("Authorization"))
		w.Header().Set("Etag", `"1"`)
	})
	metadata := mock(t, func(http.ResponseWriter, *http.Request) { t.Error("the metadata server was asked") })
	config := file(t, "[profile field]\nregion = eu-north-1\nendpoint_url = "+server+"/profile\naws_access_key_id = FIELD\naws_secret_access_key = x\n")
	for _, c := range []struct {
		given, path, credential string
		env                     []string
	}{
		{server + "/given", "/given/b/a ", "", nil},
		{server + "/given", "/given/b/a ", "", []string{"AWS_ENDPOINT_URL", server + "/env", "AWS_ENDPOINT_URL_S3", server + "/s3/"}},
		{"", "/env/b/a ", "", []string{"AWS_ENDPOINT_URL", server + "/env"}},
		{"", "/s3/b/a ", "", []string{"AWS_ENDPOINT_URL", server + "/env", "AWS_ENDPOINT_URL_S3", server + "/s3/"}},
		{"", "/profile/b/a AWS4-HMAC-SHA256 Credential=FIELD/", "/eu-north-1/", []string{"AWS_PROFILE", "field"}},
		{server, "/b/a AWS4-HMAC-SHA256 Credential=ENV/", "/auto/", []string{"AWS_PROFILE", "field", "AWS_REGION", "auto", "AWS_ACCESS_KEY_ID", "ENV", "AWS_SECRET_ACCESS_KEY", "x"}},
	} {
		cleanEnv(t, append(c.env, "AWS_CONFIG_FILE", config, "AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata)...)
		err := impatient(t, "s3://b", c.given).Put(t.Context(), "a", nil)
		if got := fmt.Sprint(last.Load()); err != nil || !strings.HasPrefix(got, c.path) || !strings.Contains(got, c.credential) || c.credential == "" && got != c.path {
			t.Errorf("with %q: %q, %v", c.env, got, err)
		}
	}
}

func TestBrokenCredentialHelperIsNotQuoted(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("it needs a shell")
	}
	cleanEnv(t, "AWS_CONFIG_FILE", file(t, "[default]\ncredential_process = echo "+secret+"\n"))
	err := impatient(t, "s3://b", mock(t, http.NotFound)).Put(t.Context(), "a", nil)
	if !errors.Is(err, bucket.ErrDenied) || strings.Contains(err.Error(), secret) {
		t.Error(err)
	}
}

func TestUntrustedCertificate(t *testing.T) {
	awsEnv(t)
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	if err := impatient(t, "s3://b", server.URL).Put(t.Context(), "a", nil); !errors.Is(err, bucket.ErrDenied) || !strings.Contains(err.Error(), "certificate") {
		t.Error(err)
	}
}

func TestGoogleTokensAreRenewedWhenRefused(t *testing.T) {
	key := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(must.Get(rsa.GenerateKey(rand.Reader, 1024)))})
	for _, kind := range []string{"service_account", "authorized_user"} {
		var asked atomic.Int32
		issuer := mock(t, func(w http.ResponseWriter, r *http.Request) {
			if n := asked.Add(1); n == 1 || r.FormValue("assertion") == "" && r.FormValue("refresh_token") != secret {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				w.Header().Set("Content-Type", "application/json")
				_, _ = fmt.Fprintf(w, `{"access_token":"token%d"}`, n)
			}
		})
		cleanEnv(t, "GOOGLE_APPLICATION_CREDENTIALS", file(t, string(must.Get(json.Marshal(map[string]string{
			"type": kind, "token_uri": issuer, "private_key": string(key), "refresh_token": secret})))))
		b := must.Get(open.Open(t.Context(), "gs://b", open.Options{Endpoint: mock(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer token3" {
				w.WriteHeader(http.StatusUnauthorized)
			}
			_, _ = fmt.Fprint(w, `{"generation":"7"}`)
		})}))
		if err := errors.Join(b.Put(t.Context(), "a", nil), b.Put(t.Context(), "b", nil)); err != nil || asked.Load() != 3 {
			t.Errorf("%s: %d tokens, %v", kind, asked.Load(), err)
		}
		revoked := mock(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
		if err := impatient(t, "gs://b", revoked).Put(t.Context(), "a", nil); !errors.Is(err, bucket.ErrDenied) {
			t.Errorf("%s, with every token refused: %v", kind, err)
		}
	}
}

func TestAKeyThatIsGivenWinsOverTheEnvironments(t *testing.T) {
	issuer := mock(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(w, `{"access_token":%q}`, r.FormValue("refresh_token"))
	})
	login := `{"type":"authorized_user","token_uri":"` + issuer + `","refresh_token":"given"}`
	for _, c := range []struct {
		url, want string
		key       open.Key
	}{
		{"s3://b", "Credential=given/", open.Key{ID: "given", Secret: secret}},
		{"gs://b", "Bearer given", open.Key{Secret: login}},
		{"az://b", "SharedKey given:", open.Key{ID: "given", Secret: "a2V5"}},
		{"az://b", "sig=given", open.Key{ID: "given", Secret: "?sp=rl&sig=given"}},
	} {
		cleanEnv(t, "AWS_ACCESS_KEY_ID", "other", "AWS_SECRET_ACCESS_KEY", "other", "AWS_SESSION_TOKEN", "other", "GOOGLE_OAUTH_ACCESS_TOKEN", "other",
			"AZURE_STORAGE_CONNECTION_STRING", "AccountName=other;AccountKey=b3RoZXI=")
		var sent atomic.Value
		endpoint := mock(t, func(w http.ResponseWriter, r *http.Request) {
			sent.Store(fmt.Sprint(r.URL, r.Header))
			w.WriteHeader(http.StatusForbidden)
		})
		_, err := must.Get(open.Open(t.Context(), c.url, open.Options{Endpoint: endpoint, Key: c.key})).Get(t.Context(), "manifest", bucket.GetOptions{})
		if request, _ := sent.Load().(string); !strings.Contains(request, c.want) || strings.Contains(request, "other") || strings.Contains(err.Error(), "given") {
			t.Errorf("%s sent %s, and got %v", c.url, request, err)
		}
	}
}
