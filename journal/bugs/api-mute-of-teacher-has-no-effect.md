# api-mute-of-teacher-has-no-effect

**Found by** the model tester `lessons`.

**How it showed.** The API's `mute` of a teacher had status 200, and microphone and screen stayed on.

**Cause.** The role was tested before the permission.

**Fix.** The permission is tested first, also in the browser client. Only the API's mute applies to a teacher.

**Cost.** Not measured.

**Test.** `TestOperatorMutesTeacher`.
