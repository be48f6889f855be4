package auth

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestRedirectTicketYieldsItsTokenOnlyUntilExpiry(t *testing.T) {
	keyring, now := createKeyring(t, newKeyLine+oldKeyLine), time.Now()
	token := issueToken(t, createKeyring(t, oldKeyLine))
	ticket, err := IssueRedirectTicket(token, now)
	require.NoError(t, err)
	redeemed, err := keyring.RedeemRedirectTicket(ticket, now.Add(59*time.Second))
	require.NoError(t, err)
	require.Equal(t, token, redeemed)

	redeemed, err = keyring.RedeemRedirectTicket(ticket, now.Add(time.Minute))
	require.ErrorIs(t, err, jwt.ErrTokenExpired)
	require.Empty(t, redeemed)
	_, err = createKeyring(t, newKeyLine).RedeemRedirectTicket(ticket, now)
	require.ErrorIs(t, err, jwt.ErrTokenUnverifiable)
	_, err = keyring.VerifyToken(ticket, now)
	require.Error(t, err)
	content, err := base64.RawURLEncoding.DecodeString(strings.Split(ticket, ".")[1])
	require.NoError(t, err)
	require.NotContains(t, string(content), strings.Split(token, ".")[2])
}

func TestRedirectTicketNeedsTheSignatureOfItsToken(t *testing.T) {
	keyring, now := createKeyring(t, oldKeyLine), time.Now()
	token := issueToken(t, keyring)
	renewed, err := IssueRedirectTicket(token[:strings.LastIndexByte(token, '.')+1], now)
	require.NoError(t, err)
	for _, ticket := range []string{renewed, token, "", "a.b.c"} {
		redeemed, err := keyring.RedeemRedirectTicket(ticket, now)
		require.Error(t, err)
		require.Empty(t, redeemed)
	}
}
