package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/web"
)

func init() { registerCommand(newTokenCommand) }

type tokenFlags struct {
	claims       auth.Claims
	caller       auth.Caller
	scopes       []string
	lifetime     time.Duration
	gatewayURL   string
	asJSON       bool
	isForMetrics bool
}

type tokenOutput struct {
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
	Link      string    `json:"link,omitempty"`
	TokenID   string    `json:"token_id"`
}

func newTokenCommand() *cobra.Command {
	var options tokenFlags
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue a token for one participant and meeting, or for the HTTP API",
		Example: "  galemeet token --meeting math-7b --participant t104 --role teacher --name 'Math teacher'\n" +
			"  galemeet token --api portal --scope meetings --lifetime 30d",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.claims.MeetingID, "meeting", "", "meeting ID")
	flags.StringVar(&options.claims.ParticipantID, "participant", "", "participant ID")
	flags.StringVar((*string)(&options.claims.Role), "role", string(signaling.RoleStudent), "teacher, student or viewer")
	flags.StringVar(&options.claims.Name, "name", "", "display name")
	flags.Uint32Var(&options.claims.DeclaredSize, "size", 0, "expected member count of the meeting")
	flags.StringVar(&options.claims.PinnedZone, "zone", "", "start the meeting only in this zone")
	flags.BoolVar(&options.claims.Lobby, "lobby", false, "wait in the lobby until a teacher is present")
	flags.StringVar(&options.caller.ID, "api", "", "issue a token for the HTTP API to the caller with this `ID`")
	flags.StringSliceVar(&options.scopes, "scope", []string{string(auth.ScopeRead)}, "what an API token permits: any of read, meetings and fleet")
	flags.StringVar(&options.caller.MeetingIDPrefix, "meeting-prefix", "", "restrict an API token to the meeting IDs that start with `PREFIX`, up to a separator")
	addLessonFlag(command, &options.claims.LessonID, "admit only to the lesson with this `ID`")
	addTimeFlag(command, &options.claims.NotBefore, "not-before", "accept a meeting token only from this `TIME`")
	flags.DurationVar(&options.lifetime, "lifetime", 2*time.Hour, "how long the token is accepted, from now or from --not-before")
	flags.StringVar(&options.gatewayURL, "link", "", "print a meeting link at the gateway with this base `URL`")
	flags.BoolVar(&options.asJSON, "json", false, "print JSON")
	flags.BoolVar(&options.isForMetrics, "metrics", false, "print the bearer token for /metrics")
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != "metrics" && flag.Name != "config" {
			command.MarkFlagsMutuallyExclusive("metrics", flag.Name)
		}
	})
	command.MarkFlagsOneRequired("meeting", "api", "metrics")
	command.MarkFlagsRequiredTogether("meeting", "participant")
	// A flag that seems to restrict a token, and has no effect on its kind, is an error.
	for _, name := range []string{"meeting", "role", "name", "size", "zone", "lobby", "link", "not-before", "lesson"} {
		command.MarkFlagsMutuallyExclusive("api", name)
	}
	command.MarkFlagsMutuallyExclusive("meeting", "scope")
	command.MarkFlagsMutuallyExclusive("meeting", "meeting-prefix")
	command.AddCommand(newRevokeCommand(configPath))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.isForMetrics {
			return printMetricsToken(command.OutOrStdout(), *configPath)
		}
		if flags.Changed("meeting-prefix") && options.caller.MeetingIDPrefix == "" {
			return errors.New("--meeting-prefix is empty, which would permit every meeting")
		}
		output, err := issueToken(*configPath, options)
		if err == nil && options.claims.Role == signaling.RoleTeacher {
			err = recordTeacherToken(command.Context(), *configPath, &options.claims)
		}
		if err != nil {
			return err
		}
		if options.asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(output)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), cmp.Or(output.Link, output.Token))
		return err
	}
	return command
}

func issueToken(configPath string, options tokenFlags) (output tokenOutput, err error) {
	if options.lifetime < time.Second {
		return output, fmt.Errorf("--lifetime is %v; expected at least 1s", options.lifetime)
	}
	if options.gatewayURL != "" {
		if err := config.ValidateGatewayURL("--link", options.gatewayURL); err != nil {
			return output, err
		}
	}
	cluster, err := config.Load(configPath)
	if err != nil {
		return output, err
	}
	if zone := options.claims.PinnedZone; zone != "" && cluster.FindZone(zone) == nil {
		return output, fmt.Errorf("--zone %q is not in the cluster file", zone)
	}
	keyring, err := auth.LoadClusterKeyring(cluster.ResolvePath(cluster.SecretsDirectory))
	if err != nil {
		return output, err
	}
	output.ExpiresAt = time.Unix(max(time.Now().Unix(), options.claims.NotBefore.Unix()), 0).Add(options.lifetime).UTC().Truncate(time.Second)
	if options.caller.ID != "" {
		for _, scope := range options.scopes {
			options.caller.Scopes = append(options.caller.Scopes, auth.Scope(strings.TrimSpace(scope)))
		}
		output.Token, err = keyring.IssueAPIToken(options.caller, output.ExpiresAt)
		output.TokenID = auth.GetTokenID(output.Token)
		return output, err
	}
	options.claims.ExpiresAt = output.ExpiresAt
	output.Token, err = keyring.IssueToken(options.claims)
	output.TokenID = auth.GetTokenID(output.Token)
	if options.gatewayURL != "" {
		output.Link = web.GetMeetingLink(strings.TrimSuffix(options.gatewayURL, "/"), output.Token)
	}
	return output, err
}

func recordTeacherToken(ctx context.Context, configPath string, claims *auth.Claims) error {
	err := useAdminClient(configPath, func(client *admin.Client) error {
		return client.RecordChanges(ctx, operatorCaller, admin.Change{MeetingID: claims.MeetingID, Action: "issue_teacher_token", ParticipantID: claims.ParticipantID})
	})
	if err != nil {
		return fmt.Errorf("--role teacher needs a running cluster for its audit record: %w", err)
	}
	return nil
}

func printMetricsToken(output io.Writer, configPath string) error {
	cluster, err := config.Load(configPath)
	if err != nil {
		return err
	}
	secrets, err := pki.Load(cluster.ResolvePath(cluster.SecretsDirectory), pki.RoleOperator)
	if err == nil {
		_, err = fmt.Fprintln(output, secrets.GetMetricsToken())
	}
	return err
}

// unverifiedExitStatus tells a script that the revocation is stored, but may name no token. A failure has 1, and a panic 2.
const unverifiedExitStatus = 3

var errUnverifiedID = errors.New("a mistyped ID revokes nothing; to rule that out, pass the token or its link")

func newRevokeCommand(configPath *string) *cobra.Command {
	flags := &adminFlags{configPath: configPath}
	command := &cobra.Command{Use: "revoke (TOKEN | LINK | TOKEN_ID)", Short: "Revoke one token and those that it has issued, and end their sessions", Args: cobra.ExactArgs(1)}
	command.Long = fmt.Sprintf("%s.\nAn ID cannot be verified, so its revocation is stored and has the exit status %d.", command.Short, unverifiedExitStatus)
	var verificationErr error
	command.PostRunE = func(*cobra.Command, []string) error { return verificationErr }
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.RevocationResult, error) {
		token, err := auth.ParseTokenReference(arguments[0], func() (*auth.Keyring, error) {
			cluster, err := config.Load(*configPath)
			if err != nil {
				return nil, err
			}
			return auth.LoadClusterKeyring(cluster.ResolvePath(cluster.SecretsDirectory))
		})
		if err != nil {
			return admin.RevocationResult{}, err
		}
		if !token.IsVerified {
			verificationErr = errUnverifiedID
		}
		return admin.RevocationResult{TokenID: token.ID, IsVerified: token.IsVerified}, client.RevokeToken(ctx, operatorCaller, token)
	}, func(output io.Writer, result admin.RevocationResult) error {
		format := "Revoked token %s\n"
		if !result.IsVerified {
			format = "Unverified: a token with the ID %s is now refused, if one exists.\n"
		}
		_, err := fmt.Fprintf(output, format, result.TokenID)
		return err
	})
}
