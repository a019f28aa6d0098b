//go:build servers

package open_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/proc"
)

// These tests run on other people's servers, each started from the program that
// an environment variable names. .ci/hosts installs them.

func program(t *testing.T, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Fatal(variable + " names no program")
	}
	return path
}

// freePort returns a port that no connection or other test is given before the server listens on it.
func freePort() string {
	_, port, _ := net.SplitHostPort(must.Get(proc.SteadyAddress()))
	return port
}

// serve starts a server, and waits until ready is true.
func serve(t *testing.T, cmd *exec.Cmd, ready func() bool) {
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer func() { _ = log.Close() }()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	for deadline := time.Now().Add(time.Minute); !ready(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s is not ready:\n%s", cmd.Path, must.Get(os.ReadFile(log.Name())))
		}
	}
}

func succeeds(client *http.Client, req *http.Request) bool {
	resp, err := client.Do(req)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode < 300
}

// certificate writes a loopback server's key and certificate as MinIO wants them.
func certificate(t *testing.T) (dir string, client *http.Client) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	dir, cert := t.TempDir(), server.TLS.Certificates[0]
	for name, block := range map[string]*pem.Block{
		"public.crt":  {Type: "CERTIFICATE", Bytes: cert.Certificate[0]},
		"private.key": {Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(cert.PrivateKey))},
	} {
		if err := os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return dir, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

// minio starts MinIO with the bucket "survey", and returns its endpoint.
func minio(t *testing.T, scheme string) string {
	path := program(t, "MINIO_BIN")
	data := t.TempDir()
	address := "127.0.0.1:" + freePort()
	if err := os.Mkdir(filepath.Join(data, "survey"), 0o777); err != nil {
		t.Fatal(err)
	}
	awsEnv(t)
	certs, client := t.TempDir(), http.DefaultClient
	if scheme == "https" {
		certs, client = certificate(t)
		t.Setenv("AWS_CA_BUNDLE", filepath.Join(certs, "public.crt"))
	}
	cmd := exec.Command(path, "server", "--quiet", "--address", address, "--certs-dir", certs, data)
	cmd.Env = append(os.Environ(), "MINIO_ROOT_USER="+keyID, "MINIO_ROOT_PASSWORD="+secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1")
	endpoint := scheme + "://" + address
	serve(t, cmd, func() bool {
		return succeeds(client, must.Get(http.NewRequest(http.MethodGet, endpoint+"/minio/health/cluster", nil)))
	})
	return endpoint
}

// refusesWrongKey checks the error for credentials that the host doesn't take.
func refusesWrongKey(t *testing.T, url, endpoint, variable, wrong string) {
	t.Setenv(variable, wrong)
	_, err := must.Get(open.Open(t.Context(), url, open.Options{Endpoint: endpoint})).Get(t.Context(), "manifest", bucket.GetOptions{})
	if !errors.Is(err, bucket.ErrDenied) || !strings.Contains(err.Error(), variable) || strings.Contains(err.Error(), wrong) {
		t.Errorf("with a wrong %s: %v", variable, err)
	}
}

// refusesMissingBucket checks that it reads as empty, and that a write says what is wrong.
func refusesMissingBucket(t *testing.T, url, endpoint string) {
	b := must.Get(open.Open(t.Context(), url, open.Options{Endpoint: endpoint}))
	if l, err := b.List(t.Context(), ""); err != nil || len(l.Files) > 0 {
		t.Errorf("a missing bucket lists %v, %v", l, err)
	}
	if _, err := b.Swap(t.Context(), "manifest", "", []byte("x")); !errors.Is(err, bucket.ErrDenied) || !strings.Contains(err.Error(), "no such bucket") {
		t.Errorf("a swap in a missing bucket: %v", err)
	}
}

func TestMinIO(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			endpoint := minio(t, scheme)
			buckettest.Run(t, buckettest.Host{New: remotesUnder("s3://survey", endpoint), HangsUp: true, Files: 1100})
			refusesMissingBucket(t, "s3://nothing", endpoint)
			refusesWrongKey(t, "s3://survey", endpoint, "AWS_SECRET_ACCESS_KEY", "another-secret")
		})
	}
}

func TestMinIOWithFaults(t *testing.T) {
	l := behindLink(t, strings.TrimPrefix(minio(t, "http"), "http://"), link.Settings{Faults: 0.15, Stalls: 0.01, Late: 0.03, Seed: 2})
	buckettest.Run(t, buckettest.Host{New: remotesUnder("s3://survey", l.URL()), Faulty: true, Files: 1100})
}

// seaweed starts SeaweedFS with the bucket "survey", and returns its endpoint.
func seaweed(t *testing.T) string {
	port := freePort()
	endpoint := "http://127.0.0.1:" + port
	awsEnv(t) // the server takes its key from there too
	cmd := exec.Command(program(t, "SEAWEED_BIN"), "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir="+t.TempDir(),
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=40", "-s3", "-s3.port="+port, "-s3.port.iceberg=0")
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		cmd.Args = append(cmd.Args, "-"+flag+"="+freePort())
	}
	serve(t, cmd, func() bool {
		if !succeeds(http.DefaultClient, must.Get(http.NewRequest(http.MethodGet, endpoint+"/healthz", nil))) {
			return false
		}
		b := must.Get(open.Open(t.Context(), "s3://survey", open.Options{Endpoint: endpoint}))
		return b.Put(t.Context(), "ready", []byte("x")) == nil // which makes the bucket
	})
	return endpoint
}

func TestSeaweedFS(t *testing.T) {
	endpoint := seaweed(t)
	// It keeps rival swaps waiting for a second, so they may end in doubt.
	buckettest.Run(t, buckettest.Host{New: remotesUnder("s3://survey", endpoint), Faulty: true, ShowsFolders: true, Files: 1100})
	storm(t, "s3://survey/storm", endpoint)
}

func TestFakeGCSServer(t *testing.T) {
	path, port := program(t, "FAKE_GCS_BIN"), freePort()
	endpoint := "http://127.0.0.1:" + port
	cleanEnv(t)
	serve(t, exec.Command(path, "-scheme", "http", "-host", "127.0.0.1", "-port", port, "-backend", "memory", "-log-level", "error"), func() bool {
		return succeeds(http.DefaultClient, must.Get(http.NewRequest(http.MethodPost, endpoint+"/storage/v1/b", strings.NewReader(`{"name":"survey"}`))))
	})
	buckettest.Run(t, buckettest.Host{New: remotesUnder("gs://survey", endpoint), HangsUp: true, Files: 1100})
}

func TestAzurite(t *testing.T) {
	path, port := program(t, "AZURITE_BIN"), freePort()
	endpoint, key := "http://127.0.0.1:"+port+"/field", base64.StdEncoding.EncodeToString([]byte(secret))
	cleanEnv(t, "AZURE_STORAGE_ACCOUNT", "field", "AZURE_STORAGE_KEY", key)
	cmd := exec.Command(path, "--blobHost", "127.0.0.1", "--blobPort", port, "--inMemoryPersistence", "--disableTelemetry", "--silent")
	cmd.Env, cmd.Dir = append(os.Environ(), "AZURITE_ACCOUNTS=field:"+key), t.TempDir()
	serve(t, cmd, func() bool {
		return succeeds(http.DefaultClient, must.Get(http.NewRequest(http.MethodPut, endpoint+"/survey?restype=container&"+accountSAS("rwdlc"), nil)))
	})
	t.Run("SharedKey", func(t *testing.T) {
		buckettest.Run(t, buckettest.Host{New: remotesUnder("az://survey", endpoint), HangsUp: true, Files: 5100})
		refusesMissingBucket(t, "az://nothing", endpoint)
		refusesWrongKey(t, "az://survey", endpoint, "AZURE_STORAGE_KEY", "d3Jvbmcga2V5")
	})
	t.Run("SAS", func(t *testing.T) {
		cleanEnv(t, "AZURE_STORAGE_CONNECTION_STRING", "BlobEndpoint="+endpoint+";SharedAccessSignature="+accountSAS("rwdl"))
		buckettest.Run(t, buckettest.Host{New: remotesUnder("az://survey", ""), HangsUp: true})
	})
}

// accountSAS makes a token for the account "field" with the given permissions.
func accountSAS(permissions string) string {
	const version, expiry = "2019-12-12", "2099-01-01T00:00:00Z"
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(strings.Join([]string{"field", permissions, "b", "sco", "", expiry, "", "", version, ""}, "\n")))
	return url.Values{"sv": {version}, "ss": {"b"}, "srt": {"sco"}, "sp": {permissions}, "se": {expiry},
		"sig": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}.Encode()
}
