package s3

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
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
	amazon      bool // no endpoint was given
}

// loadSettings also sets p.Roots, if the AWS settings name certificates.
func loadSettings(ctx context.Context, p *rest.Place) (settings, error) {
	// Off EC2 the metadata address is a stranger's, and asking it takes seconds.
	askEC2, metadata := strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false"), imds.ClientDisabled
	if askEC2 {
		metadata = imds.ClientEnabled
	}
	cfg, err := config.LoadDefaultConfig(ctx, config.WithEC2IMDSClientEnableState(metadata),
		config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}))
	if err != nil {
		return settings{}, fmt.Errorf("reading the AWS settings: %w", err)
	}
	s := settings{region: cfg.Region, credentials: cfg.Credentials}
	if !askEC2 && aws.IsCredentialsProvider(s.credentials, (*ec2rolecreds.Provider)(nil)) { // the SDK's last resort
		s.credentials = nil
	}
	var profile config.SharedConfig
	for _, source := range cfg.ConfigSources {
		if shared, ok := source.(config.SharedConfig); ok {
			profile = shared
		}
	}
	inProfile, _, _ := profile.GetServiceBaseEndpoint(ctx, "S3") // a map look-up, which can't fail
	endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), p.Endpoint, inProfile, profile.BaseEndpoint)
	if s.amazon = endpoint == ""; s.amazon {
		if s.credentials == nil {
			return s, fmt.Errorf("%w: no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, "+
				"or AWS_EC2_METADATA_DISABLED=false to use an instance's role", bucket.ErrDenied)
		}
		if !isLabel(s.region) {
			return s, fmt.Errorf("%w: %.40q is no AWS region", bucket.ErrInvalid, s.region)
		}
		endpoint = amazonHost(s.region)
	}
	if s.addresses, err = rest.ParseEndpoints(endpoint); err != nil {
		return s, err
	}
	if file := cmp.Or(os.Getenv("AWS_CA_BUNDLE"), profile.CustomCABundle); file != "" {
		pem, err := os.ReadFile(file)
		if err != nil {
			return s, fmt.Errorf("reading AWS_CA_BUNDLE: %w", err)
		}
		p.Roots = x509.NewCertPool()
		p.Roots.AppendCertsFromPEM(pem) // the SDK has checked that there are some
	}
	return s, nil
}

// isLabel reports whether s can stand between two dots of a host name.
func isLabel(s string) bool {
	return s != "" && len(s) < 64 && strings.Trim(s, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

func amazonHost(region string) string {
	switch {
	case strings.HasPrefix(region, "cn-"):
		return "s3." + region + ".amazonaws.com.cn"
	case strings.HasPrefix(region, "eusc-"):
		return "s3." + region + ".amazonaws.eu"
	}
	return "s3." + region + ".amazonaws.com"
}
