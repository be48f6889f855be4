package node

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/galewood-learning/galemeet/internal/clusternet"
)

// FollowSupervisor reads network conditions from a local cluster's supervisor, one JSON
// value per change. It returns after the first. When input ends, the supervisor has exited,
// and onExit is called.
func FollowSupervisor(input io.Reader, onExit func()) (*clusternet.Emulation, error) {
	decoder := json.NewDecoder(input)
	var initial clusternet.Conditions
	if err := decoder.Decode(&initial); err != nil {
		return nil, fmt.Errorf("read network conditions from the supervisor: %w", err)
	}
	emulation := clusternet.NewEmulation(initial)
	go func() {
		defer onExit()
		for {
			var conditions clusternet.Conditions
			if decoder.Decode(&conditions) != nil {
				return
			}
			emulation.SetConditions(conditions)
		}
	}()
	return emulation, nil
}
