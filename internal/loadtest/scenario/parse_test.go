package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minimalText = `name: minimal
duration_s: 60
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 20, size: [10, 20, 30], publisher_share: 0.3, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [10, 1]]}
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse(Source{FileName: "test.yaml", Text: text})
	require.NoError(t, err)
	return parsed
}

func listScenarioFiles(t testing.TB) []string {
	t.Helper()
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	scenarioPaths, err := filepath.Glob("../../../scenarios/situations/*.yaml")
	require.NoError(t, err)
	for _, path := range paths {
		if filepath.Base(path) != "defaults.yaml" {
			scenarioPaths = append(scenarioPaths, path)
		}
	}
	require.NotEmpty(t, scenarioPaths)
	return scenarioPaths
}

func TestEveryScenarioFileParsesAndPlans(t *testing.T) {
	for _, path := range listScenarioFiles(t) {
		parsed, err := Load(path)
		require.NoError(t, err)
		require.Len(t, parsed.ListCriteria(), len(parsed.PassCriteria), path)
		plan, err := NewPlan(parsed, parsed.Seed, 0.05)
		require.NoError(t, err, path)
		require.NotEmpty(t, plan.Sessions, path)
	}
}

func TestMediaAndClusterKeysOverrideDefaultsOneByOne(t *testing.T) {
	parsed := parseText(t, minimalText+"media: {audio_kbps: 0}\n")
	require.Zero(t, parsed.Media.AudioKbps)
	require.Equal(t, []float64{150, 500, 1200}, parsed.Media.CumulativeLayerKbps)
	require.Equal(t, 2*time.Second, parsed.Cluster.LoadReportDelay)
	require.True(t, parsed.Cluster.Rebalancing)
	require.Equal(t, "fiber", parsed.LinkClasses[0].Name)
}

func TestLinkClassesReplaceTheDefaults(t *testing.T) {
	parsed := parseText(t, minimalText+`link_classes:
  fast: &fast {share: 0.5, downlink_kbps: 9000, uplink_kbps: 9000, rtt_ms: 10, queue_ms: 50}
  slow: {<<: *fast, downlink_kbps: [500, 900]}
`)
	require.Len(t, parsed.LinkClasses, 2)
	require.Equal(t, Range{500, 900}, *parsed.LinkClasses[1].DownlinkKbps)
	require.Equal(t, Range{9000, 9000}, *parsed.LinkClasses[1].UplinkKbps)
}

func TestInvalidScenarioNamesLineKeyAndCause(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(minimalText, old, replacement, 1) }
	for text, expected := range map[string]string{
		minimalText + "seed: '3'\n":                                                                    `got the quoted string "3"`,
		minimalText + "churn:\n\tabrupt_leave_share: 1\n":                                              "line 9 is indented with a tab",
		minimalText + "seed:\u00a03\nchurn: {}\n":                                                      "line 8 has a no-break space",
		minimalText + "sed: 3\n":                                                                       "test.yaml:8: sed: unknown field",
		minimalText + "name: again\n":                                                                  "test.yaml:8: name: duplicate key, first defined on line 1",
		minimalText + "pass_criteria: {max_smoothness: 1}\n":                                           `test.yaml:8: pass_criteria.max_smoothness: unknown metric "smoothness"`,
		minimalText + "pass_criteria: {session_count: 1}\n":                                            "expected max_METRIC or min_METRIC",
		minimalText + "---\nname: second\n":                                                            "found a second",
		minimalText + "media: {frame_rate: fast}\n":                                                    `test.yaml:8: media.frame_rate: expected a number, got "fast"`,
		minimalText + "churn: {abrupt_leave_share: 30}\n":                                              "churn.abrupt_leave_share: must be between 0 and 1, got 30",
		minimalText + "churn: {rejoin_delay_s: [5, 1]}\n":                                              "min 5 exceeds max 1",
		minimalText + "link_changes: [{type: step, at_s: 5}]\n":                                        "link_changes[0]: sets no link field",
		minimalText + "events: [{at_s: 5, type: fire_drill}]\n":                                        `events[0].type: unknown value "fire_drill"`,
		minimalText + "link_changes: [{type: step, trace_file: a}]":                                    "link_changes[0].trace_file: a: file does not exist",
		replace("duration_s: 60", "duration_s: 060"):                                                   "test.yaml:2: duration_s: 060 is ambiguous",
		replace("duration_s: 60\n", ""):                                                                "duration_s: required field is missing",
		replace("forwarder_count: 2", "forwarder_count: 2.5"):                                          "test.yaml:5: cluster.zones[0].forwarder_count: expected an integer",
		replace("origin_share: 1", "origin_share: 0.5"):                                                "origin_share values must sum to 1",
		replace("[10, 20, 30]", "[30, 20, 10]"):                                                        "test.yaml:7: meeting_groups[0].size: expected [min, mode, max]",
		replace("speaker_with_strip", "cinema"):                                                        `layout_shares.cinema: unknown value "cinema"`,
		replace("[10, 1]]", "[10, 0.5]]"):                                                              "the last cumulative share must be 1",
		"":                                                                                             "contains no YAML document",
		minimalText + "faults: [{at_s: 5, type: kill, target: 'forwarder_rack:north'}]":                "forwarder_rack:ZONE and rack_size require each other",
		minimalText + "faults: [{at_s: 5, type: kill, target: 'zone:north', rack_size: 1}]":            "forwarder_rack:ZONE and rack_size require each other",
		minimalText + "faults: [{at_s: 5, type: kill, target: 'forwarder_rack:north', rack_size: 99}]": "faults[0].rack_size: 99 exceeds forwarder_count",
		minimalText + "faults: [{at_s: 5, type: slow_disk, target: gateway_with_most_meetings, delay_ms: 5, duration_s: 1}]": `faults[0].target: unknown value "gateway_with_most_meetings"`,

		minimalText + "faults: [{at_s: 5, type: pause, target: control_nodes}]":               "faults[0].duration_s: is required by type pause",
		minimalText + "faults: [{at_s: 5, type: kill, target: 'zone:east'}]":                  `one of the names north, got "zone:east"`,
		minimalText + "faults: [{at_s: 5, type: kill, target: control_nodes, delay_ms: 5}]":   "faults[0].delay_ms: does not apply to type kill",
		minimalText + "faults: [{at_s: 60, type: kill, target: forwarder_with_most_viewers}]": "not before duration_s 60",
	} {
		_, err := Parse(Source{FileName: "test.yaml", Text: text})
		require.ErrorContains(t, err, expected)
	}
}

func TestByteOrderMarkAndCRLFReadTheSame(t *testing.T) {
	expected := parseText(t, minimalText)
	windowsText := strings.ReplaceAll(minimalText, "\n", "\r\n")
	utf16Text := []byte{0xff, 0xfe}
	for _, character := range []byte(windowsText) {
		utf16Text = append(utf16Text, character, 0)
	}
	for _, content := range [][]byte{[]byte("\xef\xbb\xbf" + windowsText), utf16Text} {
		path := filepath.Join(t.TempDir(), "windows.yaml")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		actual, err := Load(path)
		require.NoError(t, err)
		actual.Source = expected.Source
		require.Equal(t, expected, actual)
	}
}

func TestTraceFileIsLoadedAndKeptInTheSource(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "lte.trace"), []byte("5\r\n10\r\n"), 0o600))
	path := filepath.Join(directory, "trace.yaml")
	require.NoError(t, os.WriteFile(path, []byte(minimalText+"link_changes: [{type: step, trace_file: lte.trace}]\n"), 0o600))
	loaded, err := Load(path)
	require.NoError(t, err)
	reparsed, err := Parse(loaded.Source)
	require.NoError(t, err)
	require.InDelta(t, 2400, reparsed.traces["lte.trace"].GetMeanKbps(), 1e-9)
}

func TestNominalRatesIncludePacketOverhead(t *testing.T) {
	media := parseText(t, minimalText).Media
	require.InDelta(t, 150+1*30*76*8/1000.0, media.GetVideoIPKbps(0), 1e-9)
	require.InDelta(t, 1200+6*30*76*8/1000.0, media.GetVideoIPKbps(2), 1e-9)
	require.InDelta(t, 62.4, media.GetAudioIPKbps(), 1e-9)
}

func FuzzParse(f *testing.F) {
	for _, path := range listScenarioFiles(f) {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(string(text), "1\n2\n")
	}
	f.Add(minimalText+"link_changes: [{type: step, trace_file: a}]", "0\n7\n")
	f.Fuzz(func(t *testing.T, text, trace string) {
		parsed, err := Parse(Source{FileName: "fuzz.yaml", Text: text, TraceFiles: map[string]string{"a": trace}})
		if err != nil {
			return
		}
		for _, group := range parsed.MeetingGroups {
			if group.Size[2] > 500 || parsed.Duration > 5*time.Minute {
				return
			}
		}
		_, err = NewPlan(parsed, 1, 1e-9)
		require.NoError(t, err)
	})
}
