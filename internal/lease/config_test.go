package lease

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedSettingsHaveTheSetOfHomeZonesButNotItsOrder(t *testing.T) {
	settings := Config{HomeZones: []string{"a", "b"}}.FormatSharedSettings()
	require.Equal(t, settings, Config{HomeZones: []string{"b", "a"}, OverflowZones: []string{"c"}}.FormatSharedSettings())
	require.NotEqual(t, settings, Config{HomeZones: []string{"a"}}.FormatSharedSettings())
}
