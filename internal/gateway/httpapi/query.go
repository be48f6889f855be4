package httpapi

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// parseQuery returns the query's parameters. One that is not among names is an error: a mistyped filter must not widen a deletion.
func (r *apiRequest) parseQuery(names ...string) (url.Values, error) {
	// No parameter has a space, and a time zone's "+" is seldom escaped.
	query, err := url.ParseQuery(strings.ReplaceAll(r.URL.RawQuery, "+", "%2B"))
	if err != nil {
		return nil, admin.RejectInput(fmt.Errorf("query: %w", err))
	}
	for name := range query {
		if !slices.Contains(names, name) {
			return nil, admin.RejectInput(fmt.Errorf("query parameter %.40q is unknown; expected %s", name, strings.Join(names, " or ")))
		}
	}
	return query, nil
}

var pageParameterNames = []string{"limit", "page_token"}

// parsePageRequest also permits the parameters in otherNames.
func (r *apiRequest) parsePageRequest(otherNames ...string) (admin.PageRequest, error) {
	query, err := r.parseQuery(append(otherNames, pageParameterNames...)...)
	page := admin.PageRequest{Token: query.Get("page_token"), MeetingIDPrefix: r.caller.MeetingIDPrefix}
	if query.Has("limit") {
		if page.Limit, err = strconv.Atoi(query.Get("limit")); err != nil || page.Limit < 1 || page.Limit > admin.MaxPageSize {
			return page, admin.RejectInput(fmt.Errorf("limit is %.40q; expected 1 to %d", query.Get("limit"), admin.MaxPageSize))
		}
	}
	return page, err
}

// parseLessonID returns zero if the query has no lesson_id.
func (r *apiRequest) parseLessonID(otherNames ...string) (lessonID int64, err error) {
	query, err := r.parseQuery(append([]string{"lesson_id"}, otherNames...)...)
	if query.Has("lesson_id") {
		if lessonID, err = strconv.ParseInt(query.Get("lesson_id"), 10, 64); err != nil || lessonID < 1 {
			return 0, admin.RejectInput(fmt.Errorf("lesson_id is %.40q; expected a positive integer", query.Get("lesson_id")))
		}
	}
	return lessonID, err
}

// servePage returns the requested page of a list that has no other parameter.
func servePage[Item any](request *apiRequest, name string, readPage func(context.Context, admin.PageRequest) (admin.Page[Item], error)) (any, error) {
	selection, err := request.parsePageRequest()
	if err != nil {
		return nil, err
	}
	page, err := readPage(request.Context(), selection)
	return describePage(name, page), err
}

// describePage returns the response of a list whose items have name.
func describePage[Item any](name string, page admin.Page[Item]) map[string]any {
	response := map[string]any{name: page.Items}
	if page.NextToken != "" {
		response["next_page_token"] = page.NextToken
	}
	return response
}
