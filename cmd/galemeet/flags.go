package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewood-learning/galemeet/internal/config"
)

// normalizedValue is a flag value whose text passes through normalize first.
type normalizedValue struct {
	pflag.Value
	normalize func(string) (string, error)
}

func (v normalizedValue) Set(text string) error {
	normalized, err := v.normalize(text)
	if err != nil {
		return err
	}
	return v.Value.Set(normalized)
}

// normalizeFlags gives the integers and durations of command and its subcommands the syntax of the cluster file.
func normalizeFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch strings.TrimRight(flag.Value.Type(), "0123456789") {
		case "int", "uint":
			flag.Value = normalizedValue{flag.Value, config.NormalizeInteger}
		case "duration":
			flag.Value = normalizedValue{flag.Value, config.NormalizeDuration}
		}
	})
	for _, subcommand := range command.Commands() {
		normalizeFlags(subcommand)
	}
}

// addTimeFlag adds a flag in the form of RFC 3339, which has no default.
func addTimeFlag(command *cobra.Command, value *time.Time, name, usage string) {
	command.Flags().TextVar(value, name, time.Time{}, usage+" (such as 2030-09-02T08:00:00+02:00)")
	command.Flags().Lookup(name).DefValue = ""
}

// rejectRepeatedFlag makes a second value of flag an error. By default it would replace the first.
func rejectRepeatedFlag(flag *pflag.Flag) {
	flag.Value = normalizedValue{flag.Value, func(text string) (string, error) {
		if flag.Changed {
			return "", errors.New("the flag takes one value; run the command once for each")
		}
		return text, nil
	}}
}
