package s3

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go/logging"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/rest"
)

type settings struct {
	region      string
	credentials aws.CredentialsProvider // nil: send unsigned requests
	addresses   []*url.URL
	given       bool // the place has a key
	amazon      bool // no endpoint was given
	fips        bool
	dualStack   bool
}

// loadSettings also sets p.Roots, if the AWS settings name certificates.
func loadSettings(ctx context.Context, p *rest.Place) (settings, error) {
	if err := checkKey(p.Key); err != nil {
		return settings{}, err
	}
	env, profile, err := readConfig(ctx, p.Key)
	if err != nil {
		return settings{}, fmt.Errorf("reading the AWS settings: %w", err)
	}
	s := settings{region: cmp.Or(p.Key.Region, env.Region, profile.Region, "us-east-1"), given: p.Key != rest.Key{}}
	s.fips = cmp.Or(env.UseFIPSEndpoint, profile.UseFIPSEndpoint) == aws.FIPSEndpointStateEnabled
	s.dualStack = cmp.Or(env.UseDualStackEndpoint, profile.UseDualStackEndpoint) == aws.DualStackEndpointStateEnabled
	if s.credentials, err = findCredentials(ctx, env); err != nil {
		return s, fmt.Errorf("reading the AWS settings: %w", err)
	}
	endpoint := cmp.Or(p.Endpoint, configuredEndpoint(ctx, env, profile))
	if s.amazon = endpoint == ""; s.amazon {
		if s.credentials == nil {
			return s, fmt.Errorf("%w: no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, "+
				"or AWS_EC2_METADATA_DISABLED=false to use an instance's role", bucket.ErrDenied)
		}
		if !isLabel(s.region) {
			return s, fmt.Errorf("%w: %.40q is no AWS region", bucket.ErrInvalid, s.region)
		}
		endpoint = s.amazonHost(s.region)
	}
	if s.addresses, err = rest.ParseEndpoints(endpoint); err != nil {
		return s, err
	}
	secure := slices.ContainsFunc(s.addresses, func(u *url.URL) bool { return u.Scheme == "https" })
	if file := cmp.Or(env.CustomCABundle, profile.CustomCABundle); file != "" && secure {
		p.Roots = x509.NewCertPool()
		if pem, err := os.ReadFile(file); err != nil || !p.Roots.AppendCertsFromPEM(pem) {
			return s, fmt.Errorf("reading AWS_CA_BUNDLE: %w", cmp.Or(err, errors.New("no certificates in "+file)))
		}
	}
	return s, nil
}

// ConfiguredEndpoint returns the endpoint that the AWS variables or profile give a remote which has this key and no
// endpoint of its own. It is empty if they give none, or can't be read.
func ConfiguredEndpoint(ctx context.Context, key rest.Key) string {
	env, profile, _ := readConfig(ctx, key) // Open tells of an error
	return configuredEndpoint(ctx, env, profile)
}

// configuredEndpoint puts the variables before the profile.
func configuredEndpoint(ctx context.Context, env config.EnvConfig, profile config.SharedConfig) string {
	if aws.ToBool(cmp.Or(env.IgnoreConfiguredEndpoints, profile.IgnoreConfiguredEndpoints)) {
		return ""
	}
	inProfile, _, _ := profile.GetServiceBaseEndpoint(ctx, "S3") // a map look-up, which can't fail
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), inProfile, profile.BaseEndpoint)
}

// readConfig puts a key that is given in place of the environment's, and then reads no profile.
func readConfig(ctx context.Context, key rest.Key) (config.EnvConfig, config.SharedConfig, error) {
	env, err := config.NewEnvConfig()
	if err != nil || key != (rest.Key{}) {
		env.Credentials = aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
		return env, config.SharedConfig{}, err
	}
	profile, err := config.LoadSharedConfigProfile(ctx, cmp.Or(env.SharedConfigProfile, "default"), func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles = []string{cmp.Or(env.SharedConfigFile, config.DefaultSharedConfigFilename())}
		o.CredentialsFiles = []string{cmp.Or(env.SharedCredentialsFile, config.DefaultSharedCredentialsFilename())}
	})
	if env.SharedConfigProfile == "" && errors.As(err, new(config.SharedConfigProfileNotExistError)) {
		err = nil
	}
	return env, profile, err
}

func checkKey(key rest.Key) error {
	unprintable := func(r rune) bool { return r <= ' ' || r > '~' }
	switch {
	case key == rest.Key{}:
		return nil
	case key.ID == "" || key.Secret == "":
		return fmt.Errorf("%w: a key for S3 has both an ID and a secret", bucket.ErrInvalid)
	case strings.ContainsFunc(key.ID+key.Region, unprintable) || strings.ContainsFunc(key.Secret, unicode.IsControl):
		return fmt.Errorf("%w: the key has a space, a line end or another character that doesn't belong in it", bucket.ErrInvalid)
	}
	return nil
}

// findCredentials returns nil if there are none.
func findCredentials(ctx context.Context, env config.EnvConfig) (aws.CredentialsProvider, error) {
	if env.Credentials.HasKeys() { // the SDK's first choice too, but it would parse every certificate first
		return credentials.StaticCredentialsProvider{Value: env.Credentials}, nil
	}
	// Outside EC2, anyone may answer at the metadata address, and asking it takes seconds.
	metadata := imds.ClientDisabled
	if env.EC2IMDSClientEnableState == imds.ClientEnabled {
		metadata = imds.ClientEnabled
	}
	cfg, err := config.LoadDefaultConfig(ctx, config.WithEC2IMDSClientEnableState(metadata),
		config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}))
	if err != nil || metadata == imds.ClientDisabled && aws.IsCredentialsProvider(cfg.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return nil, err
	}
	return cfg.Credentials, nil
}

// MaySendToken reports whether the user's own credentials may have a session token. It sends no request and runs no
// program, so all count that are not written out in the variables or a file.
func MaySendToken(ctx context.Context) bool {
	env, err := config.NewEnvConfig()
	if err != nil {
		return false // Open fails too
	}
	provider, err := findCredentials(ctx, env)
	if provider == nil || err != nil {
		return false
	}
	if !aws.IsCredentialsProvider(provider, credentials.StaticCredentialsProvider{}) {
		return true
	}
	found, err := provider.Retrieve(ctx)
	return err != nil || found.SessionToken != ""
}

// isLabel reports whether s can stand between two dots of a host name.
func isLabel(s string) bool {
	return s != "" && len(s) < 64 && strings.Trim(s, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

func (s settings) amazonHost(region string) string {
	service := "s3"
	if s.fips {
		service += "-fips"
	}
	if s.dualStack {
		service += ".dualstack"
	}
	switch {
	case strings.HasPrefix(region, "cn-"):
		return service + "." + region + ".amazonaws.com.cn"
	case strings.HasPrefix(region, "eusc-"):
		return service + "." + region + ".amazonaws.eu"
	}
	return service + "." + region + ".amazonaws.com"
}

func isFIPS(host string) bool {
	return strings.HasPrefix(host, "s3-fips.") && strings.HasSuffix(host, ".amazonaws.com")
}
