package clusternet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/internal/pki"
)

// RequireCallerRole returns a PERMISSION_DENIED error unless the caller of the gRPC
// method with ctx has one of allowedRoles.
func RequireCallerRole(ctx context.Context, allowedRoles ...pki.Role) error {
	var tlsInfo credentials.TLSInfo
	if caller, hasPeer := peer.FromContext(ctx); hasPeer {
		tlsInfo, _ = caller.AuthInfo.(credentials.TLSInfo)
	}
	if err := checkRole(tlsInfo.State, allowedRoles); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

func checkRole(state tls.ConnectionState, allowedRoles []pki.Role) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer has no certificate")
	}
	role := pki.Role(state.PeerCertificates[0].Subject.CommonName)
	if !slices.Contains(allowedRoles, role) {
		return fmt.Errorf("peer certificate has role %q; expected one of %q", role, allowedRoles)
	}
	return nil
}
