package scenario

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

// checkKeys checks the keys of the mapping at path against the rule of its type.
func (v *validator) checkKeys(path, typeName string, rules map[string]keyRule) {
	v.checkChoice(path+".type", typeName, slices.Sorted(maps.Keys(rules))...)
	required := strings.Fields(rules[typeName].required)
	accepted := slices.Concat(required, strings.Fields(rules[typeName].optional))
	for _, key := range v.keys[path] {
		if key != "type" && !slices.Contains(accepted, key) {
			v.fail(yamlfile.JoinPath(path, key), "does not apply to type %s; expected one of %s", typeName, strings.Join(accepted, ", "))
		}
	}
	for _, key := range required {
		if !v.isPresent(yamlfile.JoinPath(path, key)) {
			v.fail(yamlfile.JoinPath(path, key), "is required by type %s", typeName)
		}
	}
}

// checkTarget checks target against the names of each kind; a kind with nil names takes no name.
func (v *validator) checkTarget(path string, target Target, namesByKind map[string][]string) {
	v.checkChoice(path, target.Kind, slices.Sorted(maps.Keys(namesByKind))...)
	if names := namesByKind[target.Kind]; names != nil && !slices.Contains(names, target.Name) {
		v.fail(path, "expected %s:NAME with one of the names %s, got %q", target.Kind, strings.Join(names, ", "), target)
	} else if names == nil && target.Name != "" {
		v.fail(path, "%s takes no name, got %q", target.Kind, target)
	}
}

func (v *validator) checkChoice(path, value string, choices ...string) {
	if !slices.Contains(choices, value) {
		v.fail(path, "unknown value %q; expected one of %s", value, strings.Join(choices, ", "))
	}
}

// applyChoice sets an omitted value to the first choice, and checks any other.
func (v *validator) applyChoice(path string, value *string, choices ...string) {
	if !v.isPresent(path) {
		*value = choices[0]
	}
	v.checkChoice(path, *value, choices...)
}

func (v *validator) checkStartTime(path string, at time.Duration) {
	if at >= v.scenario.Duration {
		v.fail(path, "starts at %v s, which is not before duration_s %v", at.Seconds(), v.scenario.Duration.Seconds())
	}
}

func (v *validator) checkCurve(path string, curve Curve, isCumulative bool) {
	for index := 1; index < len(curve); index++ {
		previous, point := curve[index-1], curve[index]
		if point.At < previous.At {
			v.fail(indexPath(path, index), "time_s must not decrease, got %v after %v", point.At.Seconds(), previous.At.Seconds())
		}
		if isCumulative && point.Value < previous.Value {
			v.fail(indexPath(path, index), "the cumulative share must not decrease, got %v after %v", point.Value, previous.Value)
		}
	}
}

func (v *validator) checkNames(path string, names []string) {
	for index, name := range names {
		if !namePattern.MatchString(name) {
			v.fail(indexPath(path, index)+".name", "expected 1 to 48 letters, digits, '_' or '-', got %q", name)
		}
		if slices.Contains(names[:index], name) {
			v.fail(indexPath(path, index)+".name", "duplicate name %q", name)
		}
	}
}

func (v *validator) checkShareSum(path, key string, sum float64) {
	if math.Abs(sum-1) > shareTolerance {
		v.fail(path, "the %s values must sum to 1, got %.4g", key, sum)
	}
}

func collectNames[T any](elements []T, getName func(T) string) []string {
	names := make([]string, len(elements))
	for index, element := range elements {
		names[index] = getName(element)
	}
	return names
}
