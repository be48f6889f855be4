package negotiation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDetectAudioSlotsWithoutTransportFeedback(t *testing.T) {
	for _, browser := range []string{"chromium-156", "firefox-153"} {
		offer, err := ParseOffer(readOffer(t, browser))
		require.NoError(t, err)
		require.False(t, offer.Parameters.OmitsAudioFeedback, browser)

		sections := strings.Split(readOffer(t, browser), "\nm=")
		for index, section := range sections {
			if strings.HasPrefix(section, "audio") {
				sections[index] = strings.ReplaceAll(section, transportSequenceURI, "urn:example:unknown")
			}
		}
		offer, err = ParseOffer(strings.Join(sections, "\nm="))
		require.NoError(t, err)
		require.True(t, offer.Parameters.OmitsAudioFeedback, browser)
	}
}
