package admin

import (
	"cmp"
	"errors"
)

// MaxPageSize is the most items of one page, and of one bulk request.
const MaxPageSize = 1000

// MaxUnpagedCount bounds the memory for a list from the history database that is requested without a limit.
const MaxUnpagedCount = 100_000

var errInvalidPageToken = RejectInput(errors.New("page_token is not the next_page_token of an earlier response"))

// PageRequest selects a part of a list.
type PageRequest struct {
	// Token is the NextToken of the previous page, or empty for the first.
	Token string
	// Limit is at most MaxPageSize in the HTTP API. Zero selects all remaining items, except in ListBacklog.
	Limit int
	// MeetingIDPrefix restricts a list of meetings or schedules.
	MeetingIDPrefix string
	// ExcludedSchoolNames is a result of ListNestedSchoolNames. Those lists omit the meetings of these schools.
	ExcludedSchoolNames []string
}

// Page is a part of a list.
type Page[Item any] struct {
	// Items is never nil.
	Items []Item
	// NextToken is empty if no further item exists.
	NextToken string
}

// collectPage serves request from readItems, which returns up to limit items after the one with a token.
func collectPage[Item any](request PageRequest, readItems func(token string, limit uint32) ([]Item, error), getToken func(Item) string) (Page[Item], error) {
	page := Page[Item]{Items: []Item{}}
	for token := request.Token; ; token = getToken(page.Items[len(page.Items)-1]) {
		// One item more than the page tells whether another page follows.
		items, err := readItems(token, uint32(cmp.Or(request.Limit, MaxPageSize)+1))
		page.Items = append(page.Items, items...)
		switch {
		case request.Limit > 0 && len(items) > request.Limit:
			return Page[Item]{items[:request.Limit], getToken(items[request.Limit-1])}, err
		case err != nil || len(items) <= MaxPageSize:
			return page, err
		}
	}
}
