package failover

// automaton turns a deterministic state machine that cannot be copied into a table
// of numbered states. It computes each transition once, by replaying the inputs
// that first reached the source state on a new instance.
type automaton[Machine, Output any] struct {
	create func() Machine
	apply  func(Machine, input) Output
	// describe returns equal strings for states that behave equally. It may modify its argument.
	describe func(Machine) string

	histories   [][]input
	stateIDs    map[string]stateID
	transitions []map[uint64]transition[Output]
}

// stateID is zero for the initial state.
type stateID uint32

type transition[Output any] struct {
	next   stateID
	output Output
}

// applyStep applies step to the state at *current, which it advances.
func (a *automaton[Machine, Output]) applyStep(current *stateID, step input) Output {
	if a.stateIDs == nil {
		a.stateIDs = map[string]stateID{}
		a.internState(a.create(), nil)
	}
	result, isKnown := a.transitions[*current][step.getKey()]
	if !isKnown {
		machine, history := a.create(), a.histories[*current]
		history = append(history[:len(history):len(history)], step)
		for _, replayed := range history {
			result.output = a.apply(machine, replayed)
		}
		result.next = a.internState(machine, history)
		a.transitions[*current][step.getKey()] = result
	}
	*current = result.next
	return result.output
}

func (a *automaton[Machine, Output]) internState(machine Machine, history []input) stateID {
	description := a.describe(machine)
	id, isKnown := a.stateIDs[description]
	if !isKnown {
		id = stateID(len(a.histories))
		a.stateIDs[description] = id
		a.histories, a.transitions = append(a.histories, history), append(a.transitions, map[uint64]transition[Output]{})
	}
	return id
}
