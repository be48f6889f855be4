package admin

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestPollsCSVKeepsNumbersAndNeutralizesFormulas(t *testing.T) {
	for option, expectedCell := range map[string]string{"-3": "-3", "+3": "+3", "-0,5": "-0,5", "-3+A1": "'-3+A1", "=3": "'=3", "-3;=A1": "'-3;'=A1", "-3\n=A1": "'-3\n=A1"} {
		var output strings.Builder
		poll := &signaling.Poll{}
		poll.Options = []string{option}
		require.NoError(t, WritePollsCSV(&output, []*signaling.Poll{poll}))
		rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		require.NoError(t, err)
		require.Equal(t, expectedCell, rows[1][2])
	}
}
