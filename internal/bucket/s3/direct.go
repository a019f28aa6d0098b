package s3

import (
	"github.com/aws/aws-sdk-go-v2/credentials"

	"tabletrail/internal/bucket/rest"
)

// OpenWithKey opens the remote at the place's endpoint with the given key. It
// reads no variable or file, so no setting of the user's can redirect it.
func OpenWithKey(p rest.Place, region, id, secret string) (*Bucket, error) {
	addresses, err := rest.ParseEndpoints(p.Endpoint)
	if err != nil {
		return nil, err
	}
	d := newDialect(p.Bucket, settings{
		region: region, addresses: addresses, credentials: credentials.NewStaticCredentialsProvider(id, secret, ""),
	})
	return &Bucket{Client: rest.New(d, p, addresses), dialect: d}, nil
}
