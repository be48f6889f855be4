package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func runSimulateCommand(t *testing.T, arguments string) (string, error) {
	command, output := newSimulateCommand(), &bytes.Buffer{}
	command.SetArgs(strings.Fields(strings.Replace(arguments, "SMOKE", "../../scenarios/smoke.yaml", 1)))
	command.SetOut(output)
	command.SetErr(output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestSimulateRunsBothModes(t *testing.T) {
	output, err := runSimulateCommand(t, "SMOKE")
	require.NoError(t, err)
	require.Contains(t, output, "Not simulated")
	output, err = runSimulateCommand(t, "SMOKE --packets --seed 1 --seed-count 2 --metrics refused_session_share")
	require.NoError(t, err, output)
	require.ElementsMatch(t, []string{"seed 1: passed refused_session_share=0", "seed 2: passed refused_session_share=0"}, strings.Split(strings.TrimSpace(output), "\n"))
}

func TestSimulateNamesTheInvalidFlag(t *testing.T) {
	for arguments, expected := range map[string]string{
		"SMOKE --cpu-factor NaN":            "--cpu-factor is NaN",
		"SMOKE --history run":               "require --packets",
		"SMOKE --packets --seed-count 0":    "--seed-count is 0",
		"SMOKE --packets --metrics latency": `unknown metric "latency"`,
		"random-overload --scale 2":         "draws --scale",
	} {
		_, err := runSimulateCommand(t, arguments)
		require.ErrorContains(t, err, expected)
	}
}
