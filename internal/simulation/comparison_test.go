package simulation

import (
	"fmt"
	"testing"
)

// TestCompareOutageDesigns logs the figures of journal/control-outage.md, and expects no violation of either design.
func TestCompareOutageDesigns(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("the comparison needs -seed-count")
	}
	for _, plan := range []struct {
		name   string
		faults FaultPlan
	}{
		{"none", FaultsNone}, {"in turn", FaultsControllersInTurn}, {"at once", FaultsControllersAtOnce}, {"control plane", FaultsControlPlane},
		{"forwarder", FaultsForwarderCrash}, {"crash without controllers", FaultsCrashWithoutControllers}, {"zone", FaultsZoneCrash},
		{"witness loss", FaultsWitnessLoss}, {"random", FaultsRandom},
	} {
		for _, replacesVoters := range []bool{false, true} {
			t.Run(fmt.Sprint(plan.name, " replacement=", replacesVoters), func(t *testing.T) {
				runSeeds(t, 0, Options{Faults: plan.faults, HomeZoneCount: 3, ReplacesVoters: replacesVoters})
			})
		}
	}
}
