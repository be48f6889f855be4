# byte-order-marks

**Found by** the model testers `restore` and `reports`.

**How it showed.** A file that a Windows editor had saved changed the webhook's secret and the speech server's key silently, and the provider networks file stopped the forwarder.

**Cause.** Each reader handled the mark by itself, or not at all. By reading, so did the cluster key and the PEM files, whose first block `encoding/pem` then skips.

**Fix.** `textfile.Read` reads every operator's file, and converts UTF-16 too. Appending the format line to `token.keys` now writes UTF-8 without a mark, so that one assertion of `TestUpgradeTokenKeysOnlyAppendsFormatLine` changed.

**Cost.** A webhook receiver that had taken the mark into its secret must drop it.

**Test.** `TestSecretOmitsByteOrderMark`, `TestSecretsLoadWithByteOrderMarks`, `TestTranscriberPostsFormAndBoundsText`, `TestNetworkTableComesFromConfiguredFile`.
