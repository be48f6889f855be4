package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func init() { registerCommand(newSchoolCommand) }

func newSchoolCommand() *cobra.Command {
	command := newCommandGroup("school", "Connect schools' learning platforms, and manage their secrets")
	flags := addAdminFlags(command)
	command.AddCommand(newSchoolRegisterCommand(flags), newSchoolListCommand(flags), newSchoolRotateCommand(flags), newSchoolRevokeCommand(flags))
	return command
}

func newSchoolRegisterCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "register SCHOOL", Short: "Register a school or change the given settings, and print what its administrator enters", Args: cobra.ExactArgs(1),
		Example: "  galemeet school register school-1 --link https://meet.example --zone north",
	}
	gatewayURL := command.Flags().String("link", "", "base `URL` at which the platform and its users reach the gateways")
	zoneName := command.Flags().String("zone", "", "home zone of the lessons that the platform creates; optional if the cluster has only one")
	ltiFlags := addLTIFlags(command)
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (*schoolSettings, error) {
		cluster, err := config.Load(*flags.configPath)
		if err != nil {
			return nil, err
		}
		return updateSchool(ctx, client, arguments[0], func(school *admin.School) (err error) {
			if school.GatewayUrl = strings.TrimSuffix(cmp.Or(*gatewayURL, school.GatewayUrl), "/"); school.GatewayUrl == "" {
				return errors.New("--link is required for a new school")
			}
			school.Zone, err = selectHomeZone(cluster, cmp.Or(*zoneName, school.Zone))
			if err = cmp.Or(err, config.ValidateGatewayURL("--link", school.GatewayUrl), applyLTIFlags(school, ltiFlags)); err != nil {
				return err
			}
			if len(school.Secrets) == 0 {
				return school.AddSecret()
			} else if len(school.ValidSecrets) == 0 {
				return fmt.Errorf("every secret of school %q was revoked; run galemeet school rotate first", school.Name)
			}
			return nil
		})
	}, writeSchoolSettings)
}

// selectHomeZone validates zoneName. If that is empty, it returns the only home zone.
func selectHomeZone(cluster *config.Cluster, zoneName string) (string, error) {
	var homeZoneNames []string
	for _, zone := range cluster.Zones {
		if zone.Role == config.ZoneRoleHome {
			homeZoneNames = append(homeZoneNames, zone.Name)
		}
	}
	if zoneName == "" && len(homeZoneNames) == 1 {
		return homeZoneNames[0], nil
	}
	if !slices.Contains(homeZoneNames, zoneName) {
		return "", fmt.Errorf("--zone is %q; expected a home zone: %s", zoneName, strings.Join(homeZoneNames, ", "))
	}
	return zoneName, nil
}

func newSchoolRotateCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "rotate SCHOOL", Short: "Add a secret; the earlier ones stay valid until they are revoked", Args: cobra.ExactArgs(1)}
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (*schoolSettings, error) {
		return updateSchool(ctx, client, arguments[0], func(school *admin.School) error {
			if len(school.Secrets) == 0 {
				return admin.NewUnknownSchoolError(school.Name)
			}
			return school.AddSecret()
		})
	}, writeSchoolSettings)
}

func updateSchool(ctx context.Context, client *admin.Client, name string, edit func(*admin.School) error) (*schoolSettings, error) {
	school, err := client.UpdateSchool(ctx, operatorCaller, name, edit)
	if err != nil {
		return nil, err
	}
	return describeSchoolSettings(school), nil
}

func newSchoolRevokeCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "revoke SCHOOL (SECRET_ID | --all)", Short: "Revoke secrets permanently; running lessons continue", Args: cobra.RangeArgs(1, 2)}
	revokesAll := command.Flags().Bool("all", false, "revoke every secret of the school, which disconnects its platform")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) ([]string, error) {
		if *revokesAll == (len(arguments) == 2) {
			return nil, errors.New("expected either SECRET_ID or --all")
		}
		var secretID *string
		if !*revokesAll {
			secretID = &arguments[1]
		}
		return client.RevokeSchoolSecrets(ctx, operatorCaller, arguments[0], secretID)
	}, func(output io.Writer, secretIDs []string) error {
		_, err := fmt.Fprintln(output, "Revoked", strings.Join(secretIDs, ", "))
		return err
	})
}

type secretSummary struct {
	School    string    `json:"school"`
	Zone      string    `json:"zone"`
	SecretID  string    `json:"secret_id"`
	IssuedAt  time.Time `json:"issued_at"`
	IsRevoked bool      `json:"revoked"`
}

func newSchoolListCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the schools and the IDs of their secrets", Args: cobra.NoArgs}
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, _ []string) ([]secretSummary, error) {
		schools, err := client.ListSchools(ctx)
		summaries := []secretSummary{}
		for _, school := range schools {
			for _, secret := range school.Secrets {
				summaries = append(summaries, secretSummary{school.Name, school.Zone, secret.Id, time.UnixMilli(secret.IssuedUnixMs).UTC(), !slices.Contains(school.ValidSecrets, secret)})
			}
		}
		return summaries, err
	}, func(output io.Writer, summaries []secretSummary) error {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "SCHOOL\tZONE\tSECRET_ID\tISSUED\tREVOKED")
		for _, summary := range summaries {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%t\n", summary.School, summary.Zone, summary.SecretID, summary.IssuedAt.Format(time.RFC3339), summary.IsRevoked)
		}
		return table.Flush()
	})
}
