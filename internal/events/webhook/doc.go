// Package webhook posts the events of the history database to a receiver, at least once and one request at a time.
//
// After status 429, or 503 with Retry-After, it waits as asked, up to an hour, and keeps the body's size. After any
// other failure it retries with a backoff of up to 30 s, and halves the body from the second failure. After 30 s
// another gateway tries. It tries one rejected event every 30 s. A replay starts a minute before the requested time.
package webhook
