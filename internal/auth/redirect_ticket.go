package auth

import (
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// RedirectTicketLifetime covers one redirect on a slow link. The browser's history then holds nothing of use.
const RedirectTicketLifetime = time.Minute

// IssueRedirectTicket returns a JWT from which RedeemRedirectTicket recovers token for RedirectTicketLifetime.
// Its subject is token without the signature, and its key is all of token. It therefore needs
// no stored state, does not reveal token, and can be issued only by a holder of token.
func IssueRedirectTicket(token string, now time.Time) (string, error) {
	claims := jwt.RegisteredClaims{Subject: token[:strings.LastIndexByte(token, '.')+1], ExpiresAt: jwt.NewNumericDate(now.Add(RedirectTicketLifetime))}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(token))
}

// RedeemRedirectTicket returns the token of ticket, whose claims it does not check.
func (k *Keyring) RedeemRedirectTicket(ticket string, now time.Time) (token string, _ error) {
	parser := jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }))
	var claims jwt.RegisteredClaims
	_, err := parser.ParseWithClaims(ticket, &claims, func(*jwt.Token) (any, error) {
		unsigned, _, err := parser.ParseUnverified(claims.Subject, &payload{})
		if err != nil {
			return nil, err
		}
		key, err := k.findKey(unsigned, now)
		if err != nil {
			return nil, err
		}
		signature, err := jwt.SigningMethodHS256.Sign(strings.TrimSuffix(claims.Subject, "."), key)
		token = claims.Subject + unsigned.EncodeSegment(signature)
		return []byte(token), err
	})
	if err != nil {
		return "", err
	}
	return token, nil
}
