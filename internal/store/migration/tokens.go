package migration

import "github.com/galewood-learning/galemeet/internal/store"

// migrateTokenCutoff exempts the meeting tokens from the cutoff of a restore, which in format 2 applies only to API tokens.
func migrateTokenCutoff(source Source, target *Target) error {
	if cutoff, isFound := source.Get(store.TokenCutoffKey); isFound {
		target.Put(store.MeetingTokenCutoffKey, string(cutoff.Value)+" 0", cutoff.Version)
	}
	return nil
}
