package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusteradmin"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/node"
)

const turnStatusTimeout = 5 * time.Second

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the leader, the zones and their load", Args: cobra.NoArgs}
	configPath := addConfigFlag(command)
	isJSON := command.Flags().Bool("json", false, "print JSON, with every node")
	includeNodes := command.Flags().Bool("nodes", false, "list every forwarder and gateway")
	includeMeetings := command.Flags().Bool("meetings", false, "list every meeting")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return useOperatorClients(*configPath, func(environment *node.Environment, client *admin.Client) error {
			output := command.OutOrStdout()
			clusterStatus, err := client.GetStatus(command.Context(), *includeMeetings)
			switch {
			case err != nil:
				output = command.ErrOrStderr()
			case *isJSON:
				return writeProtoJSON(output, clusterStatus)
			default:
				err = writeStatusTables(output, clusterStatus, *includeNodes)
			}
			problems := clusteradmin.ListProblems(command.Context(), environment, err == nil)
			if err == nil {
				problems = append(problems, writeTURNTable(command.Context(), output, environment)...)
			}
			if clusterStatus.GetIsIncomplete() {
				problems = append(problems, "the counts omit the meetings of a shard that the leader has not read")
			}
			for _, entry := range clusterStatus.GetNodes() {
				if entry.UnavailableReason != "" {
					problems = append(problems, entry.Node.Name+": "+entry.UnavailableReason)
				}
			}
			for _, recorder := range clusterStatus.GetRecorders() {
				if recorder.Capacity == 0 {
					problems = append(problems, recorder.Name+": its capacity is 0; check the free space of its --data-directory")
				}
			}
			if len(problems) > 0 {
				fmt.Fprintf(output, "\nPROBLEMS\n%s\n", strings.Join(problems, "\n"))
			}
			return err
		})
	}
	return command
}

func writeProtoJSON(output io.Writer, message proto.Message) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s\n", encoded)
	return err
}

func writeStatusTables(output io.Writer, clusterStatus *clusterpb.ClusterStatus, includeNodes bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Leader %s (version %s, epoch %d), %d meetings, %d members\n", clusterStatus.Leader, formatVersion(clusterStatus.LeaderVersion), clusterStatus.LeaderEpoch,
		clusterStatus.MeetingCount, clusterStatus.MemberCount)
	fmt.Fprintln(table, "\nZONE\tSTATE\tFORWARDERS\tCAPACITY MBIT/S\tPRESENT\tRESERVED")
	for _, zone := range clusterStatus.Zones {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", zone.Name, zone.State, zone.ForwarderCount, formatLoad(zone.CapacityKbps, zone.PresentKbps, zone.ReservedKbps))
	}
	if len(clusterStatus.Shards) > 0 {
		fmt.Fprintln(table, "\nSHARD\tSTATE\tMEETINGS\tMEMBERS")
		for _, shard := range clusterStatus.Shards {
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\n", shard.Number, shard.State, shard.MeetingCount, shard.MemberCount)
		}
	}
	if len(clusterStatus.Recorders) > 0 {
		fmt.Fprintln(table, "\nRECORDER\tRECORDINGS\tCAPACITY")
		for _, recorder := range clusterStatus.Recorders {
			fmt.Fprintf(table, "%s\t%d\t%d\n", recorder.Name, recorder.RecordingCount, recorder.Capacity)
		}
	}
	if includeNodes {
		fmt.Fprintln(table, "\nNODE\tZONE\tSTATE\tMEETINGS\tMEMBERS\tCAPACITY MBIT/S\tPRESENT\tRESERVED\tVERSION")
		for _, entry := range clusterStatus.Nodes {
			state := entry.State
			if entry.Unreachable {
				state += ",unreachable"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\n", entry.Node.Name, entry.Node.Zone, state, entry.RunningMeetingCount, entry.MemberCount,
				formatLoad(entry.CapacityKbps, entry.PresentKbps, entry.ReservedKbps), formatVersion(entry.Node.Version))
		}
	}
	if len(clusterStatus.Meetings) > 0 {
		fmt.Fprintln(table, "\nMEETING\tZONE\tMEMBERS\tOWNER\tFORWARDERS\tLESSON")
		for _, entry := range clusterStatus.Meetings {
			assignment := entry.Assignment
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%v\t%s\n", assignment.MeetingId, assignment.Zone, entry.MemberCount, assignment.Owner.GetName(), listForwarderNames(assignment), formatLessonID(entry.LessonId))
		}
	}
	return table.Flush()
}

// writeTURNTable writes nothing for a cluster without TURN servers.
func writeTURNTable(ctx context.Context, output io.Writer, environment *node.Environment) (problems []string) {
	if len(environment.Config.TURN.Servers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, turnStatusTimeout)
	defer cancel()
	directory, err := clusterpb.NewMediaDirectoryClient(environment.GlobalLeader).GetMediaDirectory(ctx, &clusterpb.GetMediaDirectoryRequest{})
	if err != nil {
		return []string{"the leader did not list the TURN servers: " + err.Error()}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nTURN SERVER\tZONE\tSTATE\tALLOCATIONS\tURL")
	for _, server := range environment.Config.TURN.Servers {
		state, allocations := "external", "-"
		if index := slices.IndexFunc(directory.TurnServers, func(load *clusterpb.TurnLoad) bool { return load.Name == server.Name }); index >= 0 {
			load := directory.TurnServers[index]
			if state, allocations = "ready", fmt.Sprintf("%d of %d", load.AllocationCount, load.Capacity); load.Capacity == 0 {
				state, allocations = "draining", fmt.Sprint(load.AllocationCount)
			}
		} else if server.Name != "" {
			state, problems = "down", append(problems, server.Name+": the TURN server does not report to the leader")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", cmp.Or(server.Name, "-"), cmp.Or(server.Zone, "-"), state, allocations, server.URL)
	}
	return problems
}

func formatVersion(version string) string { return cmp.Or(version, "unknown") }

func formatLoad(capacityKbps, presentKbps, reservedKbps uint64) string {
	if capacityKbps == 0 {
		return "-\t-\t-"
	}
	return fmt.Sprintf("%d\t%d%%\t%d%%", capacityKbps/1000, 100*presentKbps/capacityKbps, 100*reservedKbps/capacityKbps)
}

func listForwarderNames(assignment *clusterpb.Assignment) []string {
	names := make([]string, len(assignment.Forwarders))
	for index, forwarder := range assignment.Forwarders {
		if names[index] = forwarder.Node.GetName(); forwarder.Leaving {
			names[index] += "(leaving)"
		}
	}
	return names
}
