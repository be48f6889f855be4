package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/galewood-learning/galemeet/internal/node"
)

var repeatedChangeErrors = []error{membership.ErrIDExists, membership.ErrIDRemoved, membership.ErrMemberNotLearner}

// newEtcdLogger sends etcd's errors to logger. etcd warns about every slow request
// and every unreachable peer, so its warnings are logged at debug level.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(&etcdLogCore{logger: logger.With("component", "etcd")})
}

type etcdLogCore struct {
	logger *slog.Logger
	fields []zapcore.Field
}

func convertLogLevel(level zapcore.Level) slog.Level {
	if level >= zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (c *etcdLogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.WarnLevel && c.logger.Enabled(context.Background(), convertLogLevel(level))
}

func (c *etcdLogCore) With(fields []zapcore.Field) zapcore.Core {
	return &etcdLogCore{logger: c.logger, fields: slices.Concat(c.fields, fields)}
}

func (c *etcdLogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

// Write logs only the message and the errors: other fields can quote requests,
// whose keys contain participant identities.
func (c *etcdLogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	var attributes []any
	level := convertLogLevel(entry.Level)
	for _, field := range slices.Concat(c.fields, fields) {
		if field.Type == zapcore.ErrorType {
			attributes = append(attributes, field.Key, field.Interface)
			// A start replays changes of the members that its database already has.
			if err, _ := field.Interface.(error); slices.ContainsFunc(repeatedChangeErrors, func(expected error) bool { return errors.Is(err, expected) }) {
				level = slog.LevelDebug
			}
		}
	}
	c.logger.Log(context.Background(), level, entry.Message, attributes...)
	if entry.Level >= zapcore.PanicLevel {
		// etcd ends the process next.
		node.GetStandardErrorWriter().Flush()
	}
	return nil
}

func (c *etcdLogCore) Sync() error { return nil }
