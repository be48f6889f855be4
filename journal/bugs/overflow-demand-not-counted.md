# overflow-demand-not-counted

**Found by** the model tester `overflow`.

**How it showed.** A full home zone refused 445 of 445 new meetings without a start. Meetings that came through an overflow gateway started no further zone, and their zone was drained as idle.

**Cause.** The forecast counted only admitted load with a home origin, and admission stops below the capacity at which a zone starts.

**Fix.** For 15 s, a refusal sets the shortfall just above the overflow capacity that ran at that time, so one overload starts one zone at a time. Load with an overflow origin counts as far as the home zones cannot take it. Refused starts of pinned meetings do not count: another zone cannot serve them.

**Cost.** A passing refusal can start a zone needlessly. Not measured.

**Test.** `internal/placement/forecast_test.go`.
