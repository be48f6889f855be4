package lti

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

const (
	ltiVersion = "1.3.0"
	// courseRolePrefix is followed by #ROLE or /ROLE#SUBROLE. The bare ROLE is an older form.
	courseRolePrefix = "http://purl.imsglobal.org/vocab/lis/v2/membership"
)

// messageHeader has the claims of every LTI message.
type messageHeader struct {
	Type         string `json:"https://purl.imsglobal.org/spec/lti/claim/message_type"`
	Version      string `json:"https://purl.imsglobal.org/spec/lti/claim/version"`
	DeploymentID string `json:"https://purl.imsglobal.org/spec/lti/claim/deployment_id"`
	Nonce        string `json:"nonce"`
}

// message is the content of a platform's ID token.
type message struct {
	messageHeader
	Subject         string   `json:"sub"`
	AuthorizedParty string   `json:"azp"`
	Name            string   `json:"name"`
	GivenName       string   `json:"given_name"`
	FamilyName      string   `json:"family_name"`
	Roles           []string `json:"https://purl.imsglobal.org/spec/lti/claim/roles"`
	Course          struct {
		ID string `json:"id"`
	} `json:"https://purl.imsglobal.org/spec/lti/claim/context"`
	DeepLinking deepLinkingSettings `json:"https://purl.imsglobal.org/spec/lti-dl/claim/deep_linking_settings"`
}

// verifyMessage checks everything except the nonce.
func (h *handler) verifyMessage(ctx context.Context, school *admin.School, idToken string) (*message, error) {
	registered, verified := school.Lti, &message{}
	verifier := oidc.NewVerifier(registered.Issuer, h.keySets.getKeySet(registered.KeySetUrl, time.Now()), &oidc.Config{ClientID: registered.ClientId})
	token, err := verifier.Verify(ctx, idToken)
	if err == nil {
		err = token.Claims(verified)
	}
	switch {
	case err != nil:
		return nil, platform.NewForbiddenError("id_token is invalid: %.300s", err)
	case (verified.AuthorizedParty != "" || len(token.Audience) > 1) && verified.AuthorizedParty != registered.ClientId:
		return nil, platform.NewForbiddenError("azp is %.100q; expected the client ID", verified.AuthorizedParty)
	case verified.Version != ltiVersion:
		return nil, platform.NewForbiddenError("the LTI version is %.40q; expected %s", verified.Version, ltiVersion)
	case !slices.Contains(registered.DeploymentIds, verified.DeploymentID):
		return nil, platform.NewForbiddenError("deployment_id %.255q is not registered for school %q", verified.DeploymentID, school.Name)
	}
	return verified, nil
}

// selectRole returns the highest role in the course, or the empty role. Roles in the institution or the system do not count.
func selectRole(roleURIs []string) signaling.Role {
	hasCourseRole := func(names ...string) bool {
		return slices.ContainsFunc(roleURIs, func(uri string) bool {
			name, _, _ := strings.Cut(strings.TrimLeft(strings.TrimPrefix(uri, courseRolePrefix), "#/"), "#")
			return slices.Contains(names, name)
		})
	}
	switch {
	case hasCourseRole("Instructor", "Administrator"):
		return signaling.RoleTeacher
	case hasCourseRole("Learner", "Member"):
		return signaling.RoleStudent
	case hasCourseRole("Mentor", "ContentDeveloper", "Manager", "Officer"):
		return signaling.RoleViewer
	}
	return ""
}
