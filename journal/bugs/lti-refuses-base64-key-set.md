# lti-refuses-base64-key-set

**Found by** the model tester `reports`.

**How it showed.** Every launch got 403 if the platform published a modulus in Base64, or one malformed key.

**Cause.** go-oidc refuses the whole set.

**Fix.** The fetch converts Base64 and omits malformed keys.

**Test.** `TestKeySetAcceptsBase64BesideMalformedKey`.
