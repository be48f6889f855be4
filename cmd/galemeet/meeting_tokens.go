package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func newClassTokensCommand(adminFlags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "tokens MEETING CSV_FILE",
		Short:   "Issue the tokens of a whole class, and print them as CSV",
		Long:    "Issue one token per row of CSV_FILE. Its header row has participant_id, and optionally name and role.",
		Example: "  galemeet meeting tokens math-7b class.csv --lesson 1914566400000 --link https://meet.example",
		Args:    cobra.ExactArgs(2),
	}
	var options admin.TokenOptions
	flags := command.Flags()
	addLessonFlag(command, &options.LessonID, "admit only to the lesson with this `ID`")
	addTimeFlag(command, &options.NotBefore, "not-before", "accept the tokens only from this `TIME`")
	flags.BoolVar(&options.Lobby, "lobby", false, "wait in the lobby until a teacher is present")
	flags.Uint32Var(&options.DeclaredSize, "size", 0, "expected member count of the meeting")
	flags.StringVar(&options.Zone, "zone", "", "start the meeting only in this zone")
	lifetime := flags.Duration("lifetime", 0, "how long the tokens are accepted (default 2h, or until the lesson of --lesson expires)")
	gatewayURL := flags.String("link", "", "print meeting links at the gateway with this base `URL`")
	return completeAdminCommand(adminFlags, command, func(ctx context.Context, client *admin.Client, arguments []string) ([]admin.IssuedToken, error) {
		content, err := os.ReadFile(arguments[1])
		if err != nil {
			return nil, err
		}
		participants, err := admin.ParseClassList(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", arguments[1], err)
		}
		issuer := admin.TokenIssuer{Client: client, PublicURL: strings.TrimSuffix(*gatewayURL, "/")}
		cluster, err := config.Load(*adminFlags.configPath)
		if err != nil {
			return nil, err
		}
		issuer.GetCluster = func() *config.Cluster { return cluster }
		if issuer.Keyring, err = auth.LoadClusterKeyring(cluster.ResolvePath(cluster.SecretsDirectory)); err != nil {
			return nil, err
		}
		if flags.Changed("lifetime") {
			options.LifetimeSeconds = new(int64(*lifetime / time.Second))
		}
		return issuer.IssueTokens(ctx, operatorCaller, arguments[0], options, participants...)
	}, admin.WriteTokensCSV)
}
