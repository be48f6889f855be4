package recovery

import (
	"crypto/tls"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/galewood-learning/galemeet/internal/pki"
)

// The store holds the members' names, so the certificate of a forwarder's host must not reach it.
func TestStoreAcceptsOnlyTheRolesThatNeedIt(t *testing.T) {
	s := startTestStore(t, 3)
	member := s.cluster.GlobalControllers[0]
	isAccepted := func(address string, tlsConfig *tls.Config) bool {
		if address == member.StoreClientAddress {
			connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithAuthority(pki.ServerName), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
			require.NoError(t, err)
			defer connection.Close()
			_, err = etcdserverpb.NewMaintenanceClient(connection).Status(s.ctx, &etcdserverpb.StatusRequest{})
			return err == nil
		}
		request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "https://"+address+"/version", nil)
		require.NoError(t, err)
		response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		return err == nil && response.Body.Close() == nil
	}
	for address, expectedRoles := range map[string][]pki.Role{
		member.StoreClientAddress: {pki.RoleGlobalController, pki.RoleGateway, pki.RoleOperator},
		member.StorePeerAddress:   {pki.RoleGlobalController},
	} {
		for _, role := range []pki.Role{pki.RoleGlobalController, pki.RoleZoneController, pki.RoleGateway, pki.RoleForwarder, pki.RoleOperator} {
			secrets, err := pki.Load(s.operator.Secrets.Directory, role)
			require.NoError(t, err)
			require.Equal(t, slices.Contains(expectedRoles, role), isAccepted(address, secrets.NewTLSConfig()), "%s at %s", role, address)
		}
		withoutCertificate := s.operator.Secrets.NewTLSConfig()
		withoutCertificate.GetClientCertificate = nil
		require.False(t, isAccepted(address, withoutCertificate))
	}
}
