package main

import (
	"io"
	"strings"
	"text/template"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/gateway/platform/bigbluebutton"
)

// schoolSettings is what a school's administrator enters in the learning platform.
type schoolSettings struct {
	School           string `json:"school"`
	MeetingIDPrefix  string `json:"meeting_prefix"`
	SecretID         string `json:"secret_id"`
	Secret           string `json:"secret"`
	BigBlueButtonURL string `json:"bigbluebutton_url"`
	CanvasDomain     string `json:"canvas_domain"`
}

const schoolSettingsTemplate = `School {{.School}} has the meeting IDs that start with "{{.MeetingIDPrefix}}". Its newest secret has the ID {{.SecretID}}.

BigBlueButton settings
  Server URL (Moodle)  {{.BigBlueButtonURL}}
  Domain (Canvas)      {{.CanvasDomain}}
  Shared secret        {{.Secret}}
`

func describeSchoolSettings(school *admin.School) *schoolSettings {
	secret := school.GetNewestSecret()
	_, domain, _ := strings.Cut(platform.FormatURL(school, platform.PatternPrefix), "://")
	return &schoolSettings{
		School: school.Name, MeetingIDPrefix: school.GetIDPrefix(), SecretID: secret.Id, Secret: secret.SharedSecret,
		BigBlueButtonURL: platform.FormatURL(school, bigbluebutton.Pattern), CanvasDomain: strings.TrimSuffix(domain, "/"),
	}
}

func writeSchoolSettings(output io.Writer, settings *schoolSettings) error {
	return template.Must(template.New("settings").Parse(schoolSettingsTemplate)).Execute(output, settings)
}
