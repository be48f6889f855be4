# container-has-no-version

**Found by** the model tester `tester-operator`.

**How it showed.** The Dockerfile's build line gave the version `(devel)`.

**Cause.** `.dockerignore` excluded the repository, from which Go takes the version.

**Fix.** It no longer does. No container engine was available, so the image was not built.

**Test.** `TestContainerBuildGetsTheRepository`.
