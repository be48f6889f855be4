# truncated-list-looks-complete

**Found by** the model tester `verify-overload`, with real processes on one machine.

**How it showed.** Readers paused during a list of 60 MB, and another caller [displaced](unread-lists-fill-budget.md) two of them. With HTTP/1.0 at a gateway with `--plain-http`, both got the status 200, 3.9 MB and a regular end of the body. Some reverse proxies use that protocol towards their upstream. With HTTP/1.1, or with TLS, the same readers got an error. JSON and XML would then fail to parse, but a truncated CSV or WebVTT export is valid. By reading, the write timeout of one minute had the same effect in earlier releases.

**Cause.** A large response had no `Content-Length`, and HTTP/1.0 has no chunks, so the connection's end also ended the body.

**Fix.** A response of the API or a teacher's download to HTTP/1.0 has a `Content-Length`.

**Cost.** Such a response is no longer compressed, because its length would be unknown.

**Test.** `TestTruncatedExportDoesNotLookComplete`.
