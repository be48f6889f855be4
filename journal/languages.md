# Languages

The pages were English in every browser. They have no build step and no dependency, and should keep both properties.

| Question | Chosen | Rejected, without building |
|---|---|---|
| A message's ID | Its English text, as in gettext. The markup needs no attributes, and an English page loads no translations | Keys: every element and table needs one, and a failed download leaves a page of keys |
| Plurals | `Intl.PluralRules`, with one entry per form | An ICU MessageFormat library: a runtime dependency for four messages |
| Who selects the language | The page, from `navigator.languages` | The gateway, from `Accept-Language`: the cached page and the service worker's copy would vary |
| Device names in sentences | One whole sentence per device | A parameter: "camera" is feminine and "microphone" masculine in all three languages |
| Errors | A text per error code. The playback endpoint got an `Error-Code` header, and a refused launch a page instead of plain text | Translating the servers' messages, which name fields for developers |

A translated page makes one more request at its first visit. A test extracts the messages from the markup and the scripts, and compares them with each catalog. It cannot see a literal that nobody marked, so the browser test also fails on any Latin word of an Arabic page.

The screenshots in Arabic found three faults. A wrapped English caption had its speaker in mid-sentence, so a caption now takes the direction of its text. An empty input with `dir="auto"` is left-to-right, and so was its placeholder. Some avatar colors failed the contrast rule of axe-core, which had never seen a gallery with all of them. The tiles needed no change, because their positions were already logical properties. The zoomed screen stays left-to-right, since its scroll offsets would be negative.

A model wrote the translations, and no speaker has read them. The dashboard and the notice for browsers that cannot parse the modules stay English.
