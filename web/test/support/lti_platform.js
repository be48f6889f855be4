// An LTI platform whose ID tokens come from oidc-provider. The path of a course page selects the user.

import { generateKeyPairSync } from 'node:crypto';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import Provider from 'oidc-provider';

const CLIENT_ID = 'galemeet';
const CLAIM_PREFIX = 'https://purl.imsglobal.org/spec/lti/claim/';
export const DEEP_LINKING_PREFIX = 'https://purl.imsglobal.org/spec/lti-dl/claim/';
const LIFETIME_S = 600;

function buildClaims(issuer, accountID) {
  return {
    sub: accountID,
    name: `The ${accountID}`,
    [`${CLAIM_PREFIX}message_type`]: accountID === 'author' ? 'LtiDeepLinkingRequest' : 'LtiResourceLinkRequest',
    [`${CLAIM_PREFIX}version`]: '1.3.0',
    [`${CLAIM_PREFIX}deployment_id`]: '1',
    [`${CLAIM_PREFIX}context`]: { id: 'physics' },
    [`${CLAIM_PREFIX}roles`]: [`http://purl.imsglobal.org/vocab/lis/v2/membership#${accountID === 'student' ? 'Learner' : 'Instructor'}`],
    [`${DEEP_LINKING_PREFIX}deep_linking_settings`]: { deep_link_return_url: `${issuer}/content`, accept_types: ['ltiResourceLink'], data: 'opaque' },
  };
}

function createProvider(issuer, launchURL) {
  return new Provider(issuer, {
    clients: [{ client_id: CLIENT_ID, redirect_uris: [launchURL], response_types: ['id_token'], grant_types: ['implicit'], token_endpoint_auth_method: 'none' }],
    jwks: { keys: [generateKeyPairSync('rsa', { modulusLength: 2048, privateKeyEncoding: { format: 'jwk' }, publicKeyEncoding: { format: 'jwk' } }).privateKey] },
    claims: { openid: Object.keys(buildClaims(issuer, '')) },
    features: { devInteractions: { enabled: false } },
    ttl: { IdToken: LIFETIME_S, Session: LIFETIME_S, Grant: LIFETIME_S },
    findAccount: (_, accountId) => ({ accountId, claims: () => buildClaims(issuer, accountId) }),
    async loadExistingGrant({ oidc }) {
      const grant = new oidc.provider.Grant({ clientId: CLIENT_ID, accountId: oidc.session.accountId });
      grant.addOIDCScope('openid');
      await grant.save();
      return grant;
    },
  });
}

// settings is the output of `galemeet school register --json`.
export async function startLTIPlatform(context, settings) {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  context.after(() => server.close().closeAllConnections());
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const provider = createProvider(issuer, settings.lti_launch_url);
  const { invalidate } = provider.Client.Schema.prototype;
  // The gateways of `galemeet dev` have no TLS.
  provider.Client.Schema.prototype.invalidate = function (message, code) {
    if (code !== 'implicit-force-https') invalidate.call(this, message, code);
  };
  const deepLinkingResponses = [];
  provider.use(async (request, callNext) => {
    const [, pageName, accountId] = request.path.split('/');
    if (pageName === 'course') {
      const session = await provider.Session.get(request);
      session.loginAccount({ accountId });
      await session.save(LIFETIME_S);
      request.cookies.set(provider.cookieName('session'), session.id, { sameSite: 'lax' });
      const targetURL = accountId === 'author' ? settings.lti_deep_link_url : settings.lti_launch_url;
      request.redirect(`${settings.lti_login_url}?${new URLSearchParams({ iss: issuer, client_id: CLIENT_ID, login_hint: accountId, target_link_uri: targetURL })}`);
    } else if (pageName === 'frame') {
      request.body = `<iframe src="/course/${accountId}" width="600" height="400"></iframe>`;
    } else if (pageName === 'content') {
      deepLinkingResponses.push(new URLSearchParams(await text(request.req)).get('JWT'));
      request.body = 'Added';
    } else {
      await callNext();
    }
  });
  server.on('request', provider.callback());
  const flags = ['--lti-issuer', issuer, '--lti-client-id', CLIENT_ID, '--lti-deployment-ids', '1', '--lti-authorization-url', `${issuer}/auth`, '--lti-key-set-url', `${issuer}/jwks`];
  return { issuer, flags, deepLinkingResponses };
}
