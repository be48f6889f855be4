package lti

import (
	"html/template"
	"net/http"
	"net/url"
)

// formPage has one button, which posts Fields to ActionURL in the window Target. web/page/launch.js lists each ButtonLabel for translation.
type formPage struct {
	ActionURL, Target, ButtonLabel string
	Fields                         url.Values
}

var formPageTemplate = template.Must(template.New("form").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>galemeet</title>
<link rel="stylesheet" href="/base.css">
<script type="module" src="/page/launch.js"></script>
<main style="display: grid; place-items: center; min-height: 200px"><form method="post" action="{{.ActionURL}}" target="{{.Target}}">
{{range $name, $values := .Fields}}<input type="hidden" name="{{$name}}" value="{{index $values 0}}">
{{end}}<button class="primary">{{.ButtonLabel}}</button>
</form></main>
`))

// writeFormPage permits framing, because platforms show the page in a frame.
func writeFormPage(writer http.ResponseWriter, page formPage) error {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self' 'unsafe-inline'")
	return formPageTemplate.Execute(writer, page)
}
