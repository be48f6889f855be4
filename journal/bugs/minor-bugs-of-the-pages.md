# minor-bugs-of-the-pages

**Found by** model testers of the pages, in Chromium.

| How it showed | Cause | Fix | Test in `web/test` |
|---|---|---|---|
| A message to somebody who had left was "not allowed" | One error code has both meanings | The page checks the roster | `lesson_state` |
| A damaged link continued as the tab's member | A fragment without a token counted as a reload | It is an incomplete link | `lesson_state` |
| A refused Resume was reported as "Start recording" | Both use one action | The button passes its label | `class_controls` |
| A denied student also read "You were disconnected" | The pending publications failed with the session | They report nothing after its end | `class_controls` |
| A phone cut the connection's status off | It had one line | It wraps | `class_controls` |
| The search missed Arabic names | Hamza is no diacritic in Unicode | It folds hamza and the final letters | `class_controls` |
| Joining a room stopped a screen silently, a latecomer waited unnoticed, and a spotlight claimed "Everyone" | The texts ignored the rooms | The notices and the teacher's banner say so | `class_controls` |
| A window that was narrow at the join kept six tiles | Its limits were fixed | Only its reservation is | `class_controls` |
| A caption that was typed over 17 s played for 3.9 s | It had no duration | It has that of the typing, up to 30 s | `class_controls` |
| A reload dropped a playback's position, and nothing explained a recording without video | Neither was implemented | The tab stores the position, and the stage has a text | `service_faults` |
| The playback showed the meeting ID instead of the schedule's title | The history never got the title | A recording's events carry it, as the default of the metadata entry `title` | `dashboard_recording` |
| Equal names could not be told apart in exported captions | A cue had only the name | They are numbered | `TestExportNumbersSpeakersWithEqualNames`, in Go |
| The dashboard's "Meeting ID or its prefix" found nothing for `north.ma` | A prefix ends at a separator, as a token's does | The field and the empty result say so | `lesson_quality` |
