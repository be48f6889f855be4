package main

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

func runCompareCommand(t *testing.T, arguments ...string) (string, error) {
	command, output := newCompareCommand(), &bytes.Buffer{}
	command.SetArgs(arguments)
	command.SetOut(output)
	command.SetErr(output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCompareFindsNoDifferenceBetweenABuildAndItself(t *testing.T) {
	executable, directory := clustertest.BuildBinary(t), t.TempDir()
	output, err := runCompareCommand(t, executable, executable, "--scenario", "../../scenarios/smoke.yaml", "--seed", "7", "--seed-count", "2", "--output", directory)
	require.NoError(t, err)
	require.Contains(t, output, "2 paired seeds from 7 to 8")
	require.Regexp(t, `\(all\) +main_rendered_kbps +[1-9].* 0 ± 0`, output)
	repeatedOutput, err := runCompareCommand(t, filepath.Join(directory, "baseline"), filepath.Join(directory, "candidate"))
	require.NoError(t, err)
	require.Equal(t, output, repeatedOutput)

	_, err = runCompareCommand(t, filepath.Join(directory, "baseline"), executable)
	require.ErrorContains(t, err, "requires --scenario")
	_, err = runCompareCommand(t, filepath.Join(directory, "baseline"), executable, "--scenario", "absent.yaml")
	require.ErrorContains(t, err, "absent.yaml")
	_, err = runCompareCommand(t, directory, directory)
	require.ErrorContains(t, err, "has no JSON report")
}
