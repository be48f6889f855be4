// Package bench embeds the page that `galemeet bench --browser-count` opens in Chromium.
package bench

import "embed"

// Files has index.html and its modules. They import the browser client from /client/.
//
//go:embed *.html *.js
var Files embed.FS
