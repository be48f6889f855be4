package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// executeCommand runs a command line in this process. No argument may contain a space.
func executeCommand(t *testing.T, commandLine string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// initializeCluster changes to a new directory with a cluster file and secrets.
func initializeCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("GALEMEET_CONFIG", config.FileName)
	_, err := executeCommand(t, "init . --zone main=127.0.0.1")
	require.NoError(t, err)
}

func TestNoNodeStartsWithoutItsSecrets(t *testing.T) {
	for role, flags := range map[string]string{
		"global-controller": "--name global-1 --data-directory data",
		"zone-controller":   "--name main-controller-1",
		"forwarder":         "--name forwarder-1 --zone main --address 127.0.0.1",
		"gateway":           "--name gateway-1 --zone main --address 127.0.0.1 --listen 127.0.0.1:0 --control-port 0",
	} {
		fileNames := []string{"ca.crt", "cluster.key", role + ".crt", role + ".key"}
		if role == "gateway" {
			fileNames = append(fileNames, "token.keys", "public.crt", "public.key")
		}
		for _, fileName := range fileNames {
			t.Run(role+"/"+fileName, func(t *testing.T) {
				initializeCluster(t)
				path := filepath.Join("secrets", fileName)
				require.NoError(t, os.Truncate(path, 0))
				_, err := executeCommand(t, role+" "+flags)
				require.ErrorContains(t, err, path)
				require.NoError(t, os.Remove(path))
				_, err = executeCommand(t, role+" "+flags)
				require.ErrorIs(t, err, os.ErrNotExist)
			})
		}
	}
}

func TestInvalidCommandLineNamesItsCause(t *testing.T) {
	initializeCluster(t)
	for commandLine, expectedError := range map[string]string{
		"init . --zone main=127.0.0.1":                                     "never overwrites",
		"init other --zone main=meet.example.org:7000":                     "is not an IP address",
		"drain --node a --node b":                                          "takes one value",
		"drain --zone a --zone b":                                          "takes one value",
		"rotate certificate":                                               `unknown command "certificate"`,
		"meeting lists":                                                    `unknown command "lists"`,
		"token --api portal --role viewer":                                 "[api role]",
		"token --meeting m --participant p --role admin":                   "expected teacher, student or viewer",
		"token --meeting m --participant p --lifetime 1ms":                 "expected at least 1s",
		"token --meeting m --participant p --link http://meet.example.org": "expected an https URL",
		"token --meeting m --participant p --size 1.000":                   "expected a whole decimal number",
		"token --meeting m --participant p --size 06000":                   "declared size is 6000",
		"init other --zone a=127.0.0.1 --overflow-zone a=127.0.0.2":        "repeats the zone name",
		"bootstrap --timeout 200ms":                                        "it needs all 3 global controllers, and 0 answer",
		"status --config missing.yaml":                                     "GALEMEET_CONFIG",
	} {
		_, err := executeCommand(t, commandLine)
		require.ErrorContains(t, err, expectedError, commandLine)
	}
}

func TestMeetingLinkAcceptsTrailingSlash(t *testing.T) {
	initializeCluster(t)
	link, err := executeCommand(t, "token --meeting m --participant p --link https://meet.example.org/")
	require.NoError(t, err)
	require.Regexp(t, `^https://meet\.example\.org/#token=\S+\n$`, link)
}

func TestExampleOverflowCommandRunsWhatInitWrites(t *testing.T) {
	script, err := os.ReadFile("../../deploy/overflow.sh")
	require.NoError(t, err)
	directory := t.TempDir()
	t.Chdir(directory)
	_, err = executeCommand(t, "init . --zone main=127.0.0.1 --overflow-zone spare=127.0.0.2")
	require.NoError(t, err)
	_, err = executeCommand(t, "global-controller --config galemeet.yaml --name global-1 --data-directory data")
	require.ErrorContains(t, err, `start_command of zone "spare" cannot run`)

	// This ssh records its arguments, and opens no connection.
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	require.NoError(t, os.WriteFile("ssh", []byte("#!/bin/sh\necho ssh \"$@\" >>calls\n"), 0o700))
	require.NoError(t, os.WriteFile("overflow.sh", script, 0o700))
	cluster, err := config.Load(config.FileName)
	require.NoError(t, err)
	provisioner := provision.CommandProvisioner{Cluster: cluster}
	require.NoError(t, provisioner.CheckCommands())
	require.ErrorContains(t, provisioner.StartZone(t.Context(), "spare"), "spare.hosts")
	require.NoError(t, os.WriteFile("spare.hosts", []byte("# Controllers\r\n127.0.0.2 spare-controller-1\r\n\r\nadmin@127.0.0.3 spare-forwarder-1"), 0o600))
	require.NoError(t, provisioner.StartZone(t.Context(), "spare"))
	require.NoError(t, provisioner.StopZone(t.Context(), "spare"))
	calls, err := os.ReadFile("calls")
	require.NoError(t, err)
	require.Equal(t, 4, strings.Count(string(calls), "\n"))
	require.Contains(t, string(calls), " admin@127.0.0.3 systemctl start galemeet@spare-forwarder-1\n")
	require.Contains(t, string(calls), " root@127.0.0.2 systemctl stop galemeet@spare-controller-1\n")
}
