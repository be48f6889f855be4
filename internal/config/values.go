package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	dayPattern = regexp.MustCompile(`^(\d{1,5})d(\d.*)?$`)
	// integerPattern captures the sign, and the digits after any leading zeros.
	integerPattern = regexp.MustCompile(`^([-+]?)0*(\d+(?:_\d+)*)$`)
	// groupedNumberPattern matches what is a fraction in some locales and a multiple of 1,000 in others.
	groupedNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
)

// NormalizeDuration returns text in the syntax of time.ParseDuration. It also accepts whole days of 24 hours, as in 30d or 1d12h.
func NormalizeDuration(text string) (string, error) {
	normalized := text
	if match := dayPattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // The pattern admits only five digits.
		normalized = fmt.Sprintf("%dh%s", 24*dayCount, match[2])
	}
	if _, err := time.ParseDuration(normalized); err != nil {
		return "", fmt.Errorf("expected a duration with a unit of ms, s, m, h or d, got %.60q", text)
	}
	return normalized, nil
}

// NormalizeInteger returns a decimal integer without its leading zeros, with which parsers would read it as octal.
func NormalizeInteger(text string) (string, error) {
	match := integerPattern.FindStringSubmatch(text)
	if match == nil {
		return "", fmt.Errorf("expected a whole decimal number without a period or comma, got %.60q", text)
	}
	return match[1] + strings.ReplaceAll(match[2], "_", ""), nil
}

// normalizeFraction is NormalizeInteger for a value that may have decimal places.
func normalizeFraction(text string) (string, error) {
	if groupedNumberPattern.MatchString(text) {
		return "", fmt.Errorf("%q is ambiguous; write %s, or %s0 for the fraction", text, strings.Replace(text, ".", "", 1), text)
	}
	if integerPattern.MatchString(text) {
		return NormalizeInteger(text)
	}
	return text, nil
}
