package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/web"
)

const (
	defaultTokenLifetime = 2 * time.Hour
	maxTokenLifetime     = 7 * 24 * time.Hour
	// maxTokenDelay bounds not_before to a school year.
	maxTokenDelay = 366 * 24 * time.Hour
	// Each teacher's token has an audit record, which every school's history waits for. One caller's rate at one gateway is
	// a twentieth of what the history ingests, and over twice the teachers among 10,000 joins per second.
	teacherTokensPerSecond, teacherTokenBurst = 1000, 2 * MaxPageSize
)

var errTooManyTeacherTokens = &signaling.Error{Code: signaling.CodeOverloaded, Message: fmt.Sprintf("a gateway issues one caller %d teachers' tokens per second", teacherTokensPerSecond)}

// paceTeacherTokens waits until caller may get tokenCount, for at most CallTimeout.
func (c *Client) paceTeacherTokens(ctx context.Context, caller *auth.Caller, tokenCount int) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	limiter, _ := c.teacherTokenLimiters.LoadOrStore(getCallerKey(caller), rate.NewLimiter(teacherTokensPerSecond, teacherTokenBurst))
	if limiter.(*rate.Limiter).WaitN(ctx, tokenCount) != nil {
		return errTooManyTeacherTokens
	}
	return nil
}

// TokenIssuer issues meeting tokens, and audits those of teachers.
type TokenIssuer struct {
	Client     *Client
	GetCluster func() *config.Cluster
	Keyring    *auth.Keyring
	// PublicURL starts every link. If it is empty, a token has no link.
	PublicURL string
}

// TokenOptions holds the claims that all tokens of one request share.
type TokenOptions struct {
	LessonID int64 `json:"lesson_id"`
	// LifetimeSeconds is nil for the default.
	LifetimeSeconds *int64    `json:"lifetime_s"`
	NotBefore       time.Time `json:"not_before"`
	DeclaredSize    uint32    `json:"declared_size"`
	Zone            string    `json:"zone"`
	Lobby           bool      `json:"lobby"`
	// SkipsLobby is only for launches.
	SkipsLobby bool `json:"-"`
}

// Participant is the holder of a token.
type Participant struct {
	ID string `json:"participant_id"`
	// Role defaults to signaling.RoleStudent.
	Role signaling.Role `json:"role"`
	Name string         `json:"name,omitempty"`
}

// IssuedToken is one result of IssueTokens.
type IssuedToken struct {
	Participant
	Token     string    `json:"token"`
	TokenID   string    `json:"token_id"`
	ExpiresAt time.Time `json:"expires_at"`
	Link      string    `json:"link,omitempty"`
}

// IssueTokens returns one token per participant, in the same order. If one is invalid, it issues none.
func (i TokenIssuer) IssueTokens(ctx context.Context, caller *auth.Caller, meetingID string, options TokenOptions, participants ...Participant) ([]IssuedToken, error) {
	if len(participants) == 0 || len(participants) > signaling.MaxMeetingSize {
		return nil, RejectInput(fmt.Errorf("participants has %d entries; expected 1 to %d", len(participants), signaling.MaxMeetingSize))
	}
	claims, err := i.buildSharedClaims(ctx, meetingID, options)
	if err != nil {
		return nil, err
	}
	claims.IssuerTokenID, claims.RequiresUnregisteredSchool = caller.TokenID, auth.IsInNestedName(meetingID, caller.MeetingIDPrefix)
	tokens, changes, indexesByID := make([]IssuedToken, len(participants)), []Change{}, map[string]int{}
	for index, participant := range participants {
		participant.Role = cmp.Or(participant.Role, signaling.RoleStudent)
		claims.ParticipantID, claims.Role, claims.Name = participant.ID, participant.Role, participant.Name
		token, err := i.Keyring.IssueToken(claims)
		if firstIndex, isRepeated := indexesByID[participant.ID]; isRepeated {
			err = fmt.Errorf("it repeats the participant_id of participants[%d]", firstIndex)
		}
		if err != nil {
			return nil, rejectEntry("participants", index, len(participants), err)
		}
		indexesByID[participant.ID], tokens[index] = index, IssuedToken{Participant: participant, Token: token, TokenID: auth.GetTokenID(token), ExpiresAt: claims.ExpiresAt}
		if i.PublicURL != "" {
			tokens[index].Link = web.GetMeetingLink(i.PublicURL, token)
		}
		// Other tokens are as many as joins, and a write for each would double the store's load. The log names their caller.
		if participant.Role == signaling.RoleTeacher {
			changes = append(changes, Change{MeetingID: meetingID, Action: "issue_teacher_token", ParticipantID: participant.ID})
		}
	}
	if len(changes) > MaxPageSize {
		return nil, RejectInput(fmt.Errorf("participants has %d teachers; the limit is %d", len(changes), MaxPageSize))
	}
	if len(changes) > 0 {
		if err := i.Client.paceTeacherTokens(ctx, caller, len(changes)); err != nil {
			return nil, err
		}
		if err := i.Client.RecordChanges(ctx, caller, changes...); err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

// IssueLaunchToken returns the token of a learning platform's user without a write to the store, so the log audits a teacher's.
// It names no issuer, because lessons continue when their school replaces its secret.
func (i TokenIssuer) IssueLaunchToken(ctx context.Context, caller *auth.Caller, meetingID string, options TokenOptions, participant Participant) (string, error) {
	claims, err := i.buildSharedClaims(ctx, meetingID, options)
	if err != nil {
		return "", err
	}
	claims.ParticipantID, claims.Role, claims.Name = participant.ID, participant.Role, participant.Name
	token, err := i.Keyring.IssueToken(claims)
	if err != nil {
		return "", RejectInput(err)
	}
	if participant.Role == signaling.RoleTeacher {
		i.Client.environment.Logger.Info("a platform has launched a teacher", "caller", caller.ID, "secret_id", caller.TokenID, "meeting", meetingID, "token_id", auth.GetTokenID(token))
	}
	return token, nil
}

func (i TokenIssuer) buildSharedClaims(ctx context.Context, meetingID string, options TokenOptions) (auth.Claims, error) {
	if err := i.validateOptions(options); err != nil {
		return auth.Claims{}, RejectInput(err)
	}
	validFrom := time.Unix(max(time.Now().Unix(), options.NotBefore.Unix()), 0).UTC()
	claims := auth.Claims{
		MeetingID: meetingID, LessonID: options.LessonID, NotBefore: options.NotBefore, ExpiresAt: validFrom.Add(defaultTokenLifetime),
		DeclaredSize: options.DeclaredSize, PinnedZone: options.Zone, Lobby: options.Lobby, SkipsLobby: options.SkipsLobby,
	}
	if options.LifetimeSeconds != nil {
		claims.ExpiresAt = validFrom.Add(time.Duration(*options.LifetimeSeconds) * time.Second)
	} else if options.LessonID != 0 {
		schedule, err := i.Client.readSchedule(ctx, meetingID, options.LessonID)
		if err != nil {
			return claims, err
		}
		claims.ExpiresAt = time.Unix(max(claims.ExpiresAt.Unix(), lesson.ComputeExpiry(schedule.StartUnixMs, schedule.EndUnixMs)/1000), 0).UTC()
		if claims.ExpiresAt.Sub(validFrom) > maxTokenLifetime {
			claims.NotBefore = claims.ExpiresAt.Add(-maxTokenLifetime)
		}
		if time.Until(claims.NotBefore) > maxTokenDelay {
			return claims, RejectInput(errors.New("the lesson is more than a year ahead"))
		}
	}
	return claims, nil
}

func (i TokenIssuer) validateOptions(options TokenOptions) error {
	switch seconds, maxSeconds := options.LifetimeSeconds, int64(maxTokenLifetime/time.Second); {
	case time.Until(options.NotBefore) > maxTokenDelay:
		return errors.New("not_before is more than a year ahead")
	case seconds != nil && *seconds < 1:
		return fmt.Errorf("lifetime_s is %d; expected at least 1", *seconds)
	case seconds != nil && *seconds > maxSeconds:
		return fmt.Errorf("lifetime_s is %d; the limit is %d", *seconds, maxSeconds)
	case options.Zone != "" && i.GetCluster().FindZone(options.Zone) == nil:
		return fmt.Errorf("zone %.40q is not in the cluster file", options.Zone)
	}
	return nil
}
