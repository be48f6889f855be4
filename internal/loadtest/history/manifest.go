package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const manifestFileName = "manifest.json"

// Manifest describes a run. It is all that the checker needs besides the records.
type Manifest struct {
	Scenario  scenario.Source `json:"scenario"`
	Seed      uint64          `json:"seed"`
	Scale     float64         `json:"scale"`
	Commit    string          `json:"commit"`
	Hardware  string          `json:"hardware"`
	StartTime time.Time       `json:"start_time"`
	// ForwarderCoreCount and ControlCoreCount are the totals of pinned cores, or 0 without pinning.
	ForwarderCoreCount int `json:"forwarder_core_count"`
	ControlCoreCount   int `json:"control_core_count"`
	// IgnoresEgressLimits means that the scenario's egress limits were removed for a capacity search.
	IgnoresEgressLimits bool `json:"ignores_egress_limits"`
	// IsExternalCluster means that the run drove an existing cluster, so that the history has
	// neither the store's log nor the servers' CPU and memory counters.
	IsExternalCluster bool `json:"is_external_cluster"`
	// ClockTolerance bounds the difference between the clocks of two writers. It is 0 on one machine.
	ClockTolerance time.Duration `json:"clock_tolerance_ns"`
	// BrowserCount is the number of real browsers that joined in addition to the plan's members.
	BrowserCount int `json:"browser_count,omitempty"`
	// Notes are shown in the report, such as that CPU pinning was dropped.
	Notes []string `json:"notes,omitempty"`
}

// WriteManifest creates or replaces the manifest in directory.
func WriteManifest(directory string, manifest Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err == nil {
		err = os.MkdirAll(directory, 0o750)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, manifestFileName), content, 0o640)
	}
	if err != nil {
		return fmt.Errorf("write history manifest: %w", err)
	}
	return nil
}

// ReadManifest reads the manifest in directory.
func ReadManifest(directory string) (Manifest, error) {
	var manifest Manifest
	path := filepath.Join(directory, manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest, fmt.Errorf("%s is not a history directory: %w", directory, err)
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("parse %s: %w", path, err)
	}
	return manifest, nil
}

// BuildPlan derives the run's plan again.
func (m Manifest) BuildPlan() (*scenario.Plan, error) {
	parsed, err := scenario.Parse(m.Scenario)
	if err != nil {
		return nil, err
	}
	if m.IgnoresEgressLimits {
		parsed.Cluster.ForwarderEgressLimitMbps = 0
	}
	return scenario.NewPlan(parsed, m.Seed, m.Scale)
}
