package admin

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/textfile"
)

var classListColumns = []string{"participant_id", "name", "role"}

// ParseClassList reads CSV with a header row and the column participant_id, and optionally name and role.
// The separator is a comma, a semicolon or a tab.
func ParseClassList(content []byte) ([]Participant, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(content))
	reader.FieldsPerRecord = -1
	if index := bytes.IndexAny(content, ",;\t"); index >= 0 {
		reader.Comma = rune(content[index])
	}
	reader.TrimLeadingSpace = reader.Comma != '\t'
	var participants []Participant
	var columns []string
	for lineNumbersByID := map[string]int{}; ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return participants, nil
		} else if err != nil {
			return nil, err
		}
		lineNumber, _ := reader.FieldPos(0)
		switch {
		case strings.TrimSpace(strings.Join(cells, "")) == "":
		case columns == nil:
			columns, err = parseClassListHeader(cells)
		default:
			var participant Participant
			if participant, err = parseParticipant(columns, cells); lineNumbersByID[participant.ID] != 0 {
				err = fmt.Errorf("it repeats the participant_id of line %d", lineNumbersByID[participant.ID])
			}
			participants, lineNumbersByID[participant.ID] = append(participants, participant), lineNumber
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func normalizeColumnName(cell string) string {
	return strings.Join(strings.Fields(strings.ToLower(strings.ReplaceAll(cell, "-", " "))), "_")
}

// parseClassListHeader refuses an unknown column while a known one is absent, because a misspelled role would make every teacher a student.
func parseClassListHeader(cells []string) (columns []string, err error) {
	for _, cell := range cells {
		columns = append(columns, normalizeColumnName(cell))
	}
	isIncomplete := slices.ContainsFunc(classListColumns, func(column string) bool { return !slices.Contains(columns, column) })
	for index, column := range columns {
		switch isKnown := slices.Contains(classListColumns, column); {
		case isKnown && slices.Index(columns, column) < index:
			return nil, fmt.Errorf("column %s is repeated", column)
		case !isKnown && column != "" && isIncomplete:
			return nil, fmt.Errorf("column %.40q is unknown; expected a header row with participant_id, name and role, which are all required beside other columns", cells[index])
		}
	}
	if !slices.Contains(columns, "participant_id") {
		return nil, errors.New("the header row has no column participant_id")
	}
	return columns, nil
}

func parseParticipant(columns, cells []string) (Participant, error) {
	values := map[string]string{}
	for index, cell := range cells {
		if cell = strings.TrimSpace(cell); cell == "" {
			continue
		}
		if index >= len(columns) || columns[index] == "" {
			return Participant{}, fmt.Errorf("field %d has no column in the header row; quote a name that contains the separator", index+1)
		}
		values[columns[index]] = cell
	}
	role := cmp.Or(signaling.Role(strings.ToLower(values["role"])), signaling.RoleStudent)
	participant := Participant{ID: values["participant_id"], Role: role, Name: values["name"]}
	// IssueTokens repeats this check with the real meeting ID, but cannot name the line.
	claims := auth.Claims{MeetingID: "any", ParticipantID: participant.ID, Role: role, Name: participant.Name}
	return participant, claims.Validate()
}

// WriteTokensCSV writes tokens in a form that is safe to open in a spreadsheet. The last column is link if they have links, else token.
func WriteTokensCSV(output io.Writer, tokens []IssuedToken) error {
	// Without the byte order mark, Excel reads the names in a legacy code page.
	rows := [][]string{{"\ufeffparticipant_id", "name", "role", "expires_at", "token"}}
	for _, issued := range tokens {
		if issued.Link != "" {
			rows[0][4] = "link"
		}
		rows = append(rows, []string{issued.ID, escapeFormula(issued.Name), string(issued.Role), issued.ExpiresAt.Format(time.RFC3339), cmp.Or(issued.Link, issued.Token)})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
