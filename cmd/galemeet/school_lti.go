package main

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func addLTIFlags(command *cobra.Command) *clusterpb.LtiPlatform {
	values, flags := &clusterpb.LtiPlatform{}, command.Flags()
	flags.StringVar(&values.Issuer, "lti-issuer", "", "the platform's issuer `URL`; Moodle calls it the platform ID")
	flags.StringVar(&values.ClientId, "lti-client-id", "", "the `ID` that the platform has given the tool")
	flags.StringSliceVar(&values.DeploymentIds, "lti-deployment-ids", nil, "replace the list of the school's deployments of the tool")
	flags.StringVar(&values.AuthorizationUrl, "lti-authorization-url", "", "the platform's `URL` for authentication requests")
	flags.StringVar(&values.KeySetUrl, "lti-key-set-url", "", "`URL` of the platform's public keys")
	return values
}

// applyLTIFlags copies the fields that are set in values to the school's platform, which must then be complete.
func applyLTIFlags(school *admin.School, values *clusterpb.LtiPlatform) error {
	if proto.Size(values) == 0 {
		return nil
	}
	merged := cmp.Or(school.Lti, &clusterpb.LtiPlatform{})
	if len(values.DeploymentIds) > 0 {
		merged.DeploymentIds = nil
	}
	proto.Merge(merged, values)
	for index, deploymentID := range merged.DeploymentIds {
		merged.DeploymentIds[index] = strings.TrimSpace(deploymentID)
	}
	if merged.ClientId == "" || len(merged.DeploymentIds) == 0 || slices.Contains(merged.DeploymentIds, "") {
		return errors.New("--lti-client-id or --lti-deployment-ids is empty; LTI needs all five --lti flags")
	}
	school.Lti = merged
	return cmp.Or(config.ValidatePublicURL("--lti-issuer", merged.Issuer), config.ValidatePublicURL("--lti-authorization-url", merged.AuthorizationUrl),
		config.ValidatePublicURL("--lti-key-set-url", merged.KeySetUrl))
}
