package main

import (
	"io"
	"strings"
	"text/template"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/gateway/platform/bigbluebutton"
	"github.com/galewood-learning/galemeet/internal/gateway/platform/lti"
)

// schoolSettings is what a school's administrator enters in the learning platform.
type schoolSettings struct {
	School           string `json:"school"`
	MeetingIDPrefix  string `json:"meeting_prefix"`
	SecretID         string `json:"secret_id"`
	Secret           string `json:"secret"`
	BigBlueButtonURL string `json:"bigbluebutton_url"`
	CanvasDomain     string `json:"canvas_domain"`
	LaunchURL        string `json:"lti_launch_url"`
	LoginURL         string `json:"lti_login_url"`
	KeySetURL        string `json:"lti_key_set_url"`
	DeepLinkURL      string `json:"lti_deep_link_url"`
	Issuer           string `json:"lti_issuer,omitempty"`
}

const schoolSettingsTemplate = `School {{.School}} has the meeting IDs that start with "{{.MeetingIDPrefix}}". Its newest secret has the ID {{.SecretID}}.

BigBlueButton settings
  Server URL (Moodle)  {{.BigBlueButtonURL}}
  Domain (Canvas)      {{.CanvasDomain}}
  Shared secret        {{.Secret}}

LTI 1.3 settings
  Tool and redirect URL  {{.LaunchURL}}
  Login initiation URL   {{.LoginURL}}
  Public key set URL     {{.KeySetURL}}
  Deep linking URL       {{.DeepLinkURL}}
{{if .Issuer}}LTI launches from {{.Issuer}} are accepted.{{else}}For LTI, repeat this command with the platform's values in the --lti flags.{{end}}
`

func describeSchoolSettings(school *admin.School) *schoolSettings {
	secret := school.GetNewestSecret()
	_, domain, _ := strings.Cut(platform.FormatURL(school, platform.PatternPrefix), "://")
	return &schoolSettings{
		School: school.Name, MeetingIDPrefix: school.GetIDPrefix(), SecretID: secret.Id, Secret: secret.SharedSecret,
		BigBlueButtonURL: platform.FormatURL(school, bigbluebutton.Pattern), CanvasDomain: strings.TrimSuffix(domain, "/"),
		LaunchURL: platform.FormatURL(school, lti.LaunchPattern), LoginURL: platform.FormatURL(school, lti.LoginPattern),
		KeySetURL: platform.FormatURL(school, lti.KeySetPattern), DeepLinkURL: platform.FormatURL(school, lti.DeepLinkPattern), Issuer: school.Lti.GetIssuer(),
	}
}

func writeSchoolSettings(output io.Writer, settings *schoolSettings) error {
	return template.Must(template.New("settings").Parse(schoolSettingsTemplate)).Execute(output, settings)
}
