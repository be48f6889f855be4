package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClassListReadsAsSpreadsheetsSaveIt(t *testing.T) {
	for _, content := range []string{
		"participant_id,name,role\nt1,\"Ørsted, H\",teacher\n007,Łukasz\n",
		"\ufeffParticipant ID;Name;Role;\r\n;;;\r\nt1; Ørsted, H ;Teacher;\r\n007;Łukasz;;\r\n",
		"\nrole\tname\tparticipant_id\tremarks\nteacher\tØrsted, H\tt1\tnew\n\tŁukasz\t007",
	} {
		participants, err := ParseClassList([]byte(content))
		require.NoError(t, err, content)
		require.Equal(t, []Participant{{"t1", "teacher", "Ørsted, H"}, {"007", "student", "Łukasz"}}, participants)
	}
}

func TestClassListErrorNamesLineAndCause(t *testing.T) {
	for content, expectedMessage := range map[string]string{
		"s1,Ada\n":                               `line 1: column "s1" is unknown`,
		"participant_id,rol\ns1,teacher\n":       `line 1: column "rol" is unknown`,
		"name\nAda\n":                            "no column participant_id",
		"participant_id,name\ns1,Smith, Emma\n":  "line 2: field 3 has no column",
		"participant_id,name\ns1,S\xf8ren\n":     "line 2: name must be UTF-8",
		"participant_id\ns1\n\ns1\n":             "line 4: it repeats the participant_id of line 2",
		"participant_id,role\ns1,head teacher\n": "line 2: role is",
	} {
		_, err := ParseClassList([]byte(content))
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestTokensCSVEscapesFormula(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteTokensCSV(&output, []IssuedToken{{Participant: Participant{"s1", "student", "=1+1"}, Token: "a.b.c", ExpiresAt: time.Unix(0, 0).UTC()}}))
	require.Equal(t, "\ufeffparticipant_id,name,role,expires_at,token\ns1,'=1+1,student,1970-01-01T00:00:00Z,a.b.c\n", output.String())
}
