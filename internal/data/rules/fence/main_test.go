package fence_test

import (
	"testing"

	"tabletrail/internal/lab/apitest"
)

func TestMain(m *testing.M) { apitest.Main(m) }
